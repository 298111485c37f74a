# Three coordinators and four workers in the namespace keyflow. Create the configuration first:
#   domain=nodes.keyflow.svc.cluster.local
#   keyflow init --dir cluster --workers "*.$domain" --kafka HOST:PORT --checkpoint-uri s3://BUCKET/PREFIX \
#     --coordinators coordinator-0.$domain:7000,coordinator-1.$domain:7000,coordinator-2.$domain:7000
#   kubectl -n keyflow create secret generic configuration --from-file "cluster/hosts/_.$domain"
#   files=(--from-file "cluster/hosts/_.$domain/keyflow.yaml" --from-file=cluster/{ca.pem,read.token,admin.token})
#   for pod in coordinator-{0,1,2}; do
#     files+=(--from-file "$pod.pem=cluster/hosts/$pod.$domain/node.pem" --from-file "$pod-key.pem=cluster/hosts/$pod.$domain/node-key.pem")
#   done
#   kubectl -n keyflow create secret generic coordinator-configuration "${files[@]}"
#   kubectl -n keyflow apply -f kubernetes.yaml
# Kubernetes 1.35 and later copy a node's zone label to its pods. On earlier versions node.zone stays empty,
# unless the feature gate PodTopologyLabelsAdmission or an admission webhook does that.
apiVersion: v1
kind: Service
metadata: {name: nodes}
spec:
  # Clients connect to each pod directly, and nodes must find each other before they are ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: keyflow}
  ports: [{name: resp, port: 7000}, {name: http, port: 7001}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: coordinator}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: keyflow, role: coordinator}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: coordinator}
spec:
  serviceName: nodes
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: keyflow, role: coordinator}}
  template:
    metadata: {labels: {app: keyflow, role: coordinator}}
    spec:
      enableServiceLinks: false
      terminationGracePeriodSeconds: 40
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: keyflow, role: coordinator}}
        # Remove this constraint if the Kubernetes nodes have no zone label.
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: keyflow, role: coordinator}}
      containers:
        - name: keyflow
          image: keyflow:0.3.0
          args: [coordinator, --config, /etc/keyflow/keyflow.yaml]
          env:
            - {name: KEYFLOW_NODE_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: KEYFLOW_NODE_ADVERTISED_HOST, value: "$(KEYFLOW_NODE_NAME).nodes.keyflow.svc.cluster.local"}
            - {name: KEYFLOW_SECURITY_CERTIFICATE_FILE, value: "/etc/keyflow/$(KEYFLOW_NODE_NAME).pem"}
            - {name: KEYFLOW_SECURITY_PRIVATE_KEY_FILE, value: "/etc/keyflow/$(KEYFLOW_NODE_NAME)-key.pem"}
            - {name: KEYFLOW_NODE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          resources: {requests: {cpu: 2, memory: 2Gi}, limits: {memory: 2Gi}}
          readinessProbe: {httpGet: {path: /readyz, port: 7001, scheme: HTTPS}}
          livenessProbe: {httpGet: {path: /healthz, port: 7001, scheme: HTTPS}, initialDelaySeconds: 30}
          volumeMounts:
            - {name: configuration, mountPath: /etc/keyflow, readOnly: true}
            - {name: data, mountPath: /var/lib/keyflow}
      volumes:
        - {name: configuration, secret: {secretName: coordinator-configuration}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 5Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: worker}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: keyflow, role: worker}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: worker}
spec:
  serviceName: nodes
  replicas: 4
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: keyflow, role: worker}}
  template:
    metadata: {labels: {app: keyflow, role: worker}}
    spec:
      enableServiceLinks: false
      terminationGracePeriodSeconds: 600
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: keyflow, role: worker}}
        # The remaining zones may replace a lost zone's workers.
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: keyflow, role: worker}}
      containers:
        - name: keyflow
          image: keyflow:0.3.0
          args: [worker, --config, /etc/keyflow/keyflow.yaml]
          env:
            - {name: KEYFLOW_NODE_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: KEYFLOW_NODE_ADVERTISED_HOST, value: "$(KEYFLOW_NODE_NAME).nodes.keyflow.svc.cluster.local"}
            - {name: KEYFLOW_NODE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: KEYFLOW_WORKER_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: KEYFLOW_WORKER_STATE_CAPACITY, value: 3GiB}
          resources: {requests: {cpu: 2, memory: 6Gi}, limits: {memory: 6Gi}}
          readinessProbe: {httpGet: {path: /readyz, port: 7001, scheme: HTTPS}}
          livenessProbe: {httpGet: {path: /healthz, port: 7001, scheme: HTTPS}, initialDelaySeconds: 30}
          volumeMounts:
            - {name: configuration, mountPath: /etc/keyflow, readOnly: true}
            - {name: data, mountPath: /var/lib/keyflow}
      volumes:
        - {name: configuration, secret: {secretName: configuration}}
        - {name: data, emptyDir: {}}
