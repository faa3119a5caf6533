#!/usr/bin/env bash
# Replaces every pod, one at a time and gateways last. Arguments, such as --namespace NAME, are passed to kubectl.
set -euo pipefail
kubectl=(kubectl "$@")

wait_until_ready() {
  "${kubectl[@]}" wait --for=condition=Ready --timeout=1h pods --selector app=veclog >/dev/null
}

for role in meta log query flush gateway; do
  pods=$("${kubectl[@]}" get pods --selector "app=veclog,role=$role" --output name)
  for pod in $pods; do
    wait_until_ready
    "${kubectl[@]}" delete "$pod"
    "${kubectl[@]}" wait --for=create --timeout=10m "$pod" >/dev/null
  done
done
wait_until_ready
