# See ../README.md for the two secrets that must exist first.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: turntable
resources:
  - nodes.yaml
  - catalog.yaml # leave out if you have an etcd
  - store.yaml # leave out if you have S3
images:
  - name: turntable
    newName: registry.example.com/turntable
    newTag: latest
patches:
  # What all three kinds of pod have in common.
  - target:
      kind: Deployment|StatefulSet
    patch: |-
      - op: add
        path: /spec/template/spec/enableServiceLinks # would add variables named TURNTABLE_*
        value: false
      - op: add
        path: /spec/template/spec/automountServiceAccountToken
        value: false
      - op: add
        path: /spec/template/spec/securityContext
        value: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      - op: add
        path: /spec/template/spec/containers/0/securityContext
        value: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
      - op: add
        path: /spec/template/spec/containers/0/envFrom
        value: [{secretRef: {name: turntable}}]
