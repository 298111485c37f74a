# The address of one pod for clients outside Kubernetes. Clients connect to every worker, so create one for each:
#   for pod in worker-{0..3}; do sed "s/POD_NAME/$pod/" kubernetes-client-service.yaml | kubectl -n keyflow apply -f -; done
# Then point POD_NAME.keyflow.example.org at each load balancer, add --client-hosts '*.keyflow.example.org' to
# `keyflow init`, and enable KEYFLOW_NODE_CLIENT_HOST in kubernetes.yaml. If the first port below is not 7000,
# also set KEYFLOW_NODE_CLIENT_PORT; HTTP must have the next one.
apiVersion: v1
kind: Service
metadata: {name: POD_NAME-clients}
spec:
  type: LoadBalancer
  # A worker owns keys before it is ready, and until its drain ends.
  publishNotReadyAddresses: true
  selector: {app: keyflow, statefulset.kubernetes.io/pod-name: POD_NAME}
  ports: [{name: resp, port: 7000, targetPort: 7000}, {name: http, port: 7001, targetPort: 7001}]
