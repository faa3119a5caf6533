apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [nodes.yaml, services.yaml, disruption-budgets.yaml]
patches:
  - path: common.yaml
    target: {kind: StatefulSet}
  # Kubernetes would update all roles at once. restart.sh follows the upgrade order instead. The null removes the
  # default from an existing StatefulSet, which would otherwise reject the type.
  - patch: '[{"op": "add", "path": "/spec/updateStrategy", "value": {"type": "OnDelete", "rollingUpdate": null}}]'
    target: {kind: StatefulSet}
images:
  - {name: veclog, newName: registry.example/veclog, newTag: latest}
