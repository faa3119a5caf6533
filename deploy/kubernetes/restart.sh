#!/usr/bin/env bash
# Replaces every pod, one at a time and gateways last. Arguments, such as --namespace NAME, are passed to kubectl.
set -euo pipefail
kubectl=(kubectl "$@")
roles=(meta log query flush gateway)

wait_until_ready() {
  local sets set replica_count
  # The selector below does not match a pod that has not been created.
  sets=$("${kubectl[@]}" get statefulsets "${roles[@]/#/veclog-}" --output 'jsonpath={range .items[*]}{.metadata.name}={.spec.replicas} {end}')
  for set in $sets; do
    replica_count=${set#*=}
    "${kubectl[@]}" wait "--for=jsonpath={.status.replicas}=$replica_count" --timeout=1h "statefulset/${set%=*}" >/dev/null
  done
  "${kubectl[@]}" wait --for=condition=Ready --timeout=1h pods --selector app=veclog >/dev/null
}

replace_pod() {
  "${kubectl[@]}" delete "$1"
  "${kubectl[@]}" wait --for=create --timeout=10m "$1" >/dev/null
}

# A pod with a bad image or setting never turns ready, so the run that corrects it cannot wait for it. The newest
# goes first, because the others may only be waiting for it.
replace_broken_pods() {
  local revisions pods pod is_ready newest_first=""
  revisions=$("${kubectl[@]}" get statefulsets "${roles[@]/#/veclog-}" --output 'jsonpath={.items[*].status.updateRevision}')
  [[ -n $revisions ]] || return 0
  pods=$("${kubectl[@]}" get pods --selector "app=veclog,controller-revision-hash notin (${revisions// /,})" --sort-by .metadata.creationTimestamp --output name)
  for pod in $pods; do
    newest_first="$pod $newest_first"
  done
  for pod in $newest_first; do
    "${kubectl[@]}" wait --for=condition=Ready --timeout=1m "$pod" >/dev/null || true
    # An error of kubectl must end the script instead of counting as a broken pod.
    is_ready=$("${kubectl[@]}" get "$pod" --output 'jsonpath={.status.conditions[?(@.type=="Ready")].status}')
    if [[ $is_ready != True ]]; then
      replace_pod "$pod"
      # It may need another broken pod for its quorum.
      "${kubectl[@]}" wait --for=condition=Ready --timeout=10m "$pod" >/dev/null || true
    fi
  done
}

replace_broken_pods
for role in "${roles[@]}"; do
  pods=$("${kubectl[@]}" get pods --selector "app=veclog,role=$role" --output name)
  for pod in $pods; do
    wait_until_ready
    replace_pod "$pod"
  done
done
wait_until_ready
