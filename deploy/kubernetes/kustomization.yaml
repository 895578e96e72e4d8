# deploy/README.md says what to change, and which secrets to make first.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: surefoot
resources: [etcd.yaml, postgres.yaml, servers.yaml, relays.yaml, views.yaml, network.yaml]
# If the first address of pods and nodes is IPv6:
# components: [ipv6]
images:
  - { name: surefoot, newName: registry.example.com/surefoot, newTag: 0.8.0 }
  - { name: surefoot-postgres, newName: registry.example.com/surefoot-postgres, newTag: 0.8.0 }
# Its name ends in a hash of the file, so a change restarts the servers one at a time.
configMapGenerator:
  - { name: surefoot, files: [server.toml] }
