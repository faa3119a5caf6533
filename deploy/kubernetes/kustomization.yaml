apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [nodes.yaml, services.yaml, disruption-budgets.yaml]
patches:
  - path: common.yaml
    target: {kind: StatefulSet}
images:
  - {name: veclog, newName: registry.example/veclog, newTag: latest}
