# Five coordinators and four workers in the namespace keyflow. Create the configuration first:
#   domain=nodes.keyflow.svc.cluster.local
#   keyflow init --dir cluster --workers "*.$domain" --kafka HOST:PORT --checkpoint-uri s3://BUCKET/PREFIX \
#     --coordinators "$(echo coordinator-{0..4}.$domain:7000 | tr ' ' ,)"
#   kubectl create namespace keyflow
#   kubectl label namespace keyflow pod-security.kubernetes.io/enforce=restricted
# Then store it, now and after each `keyflow credentials` command. Running pods reload the files:
#   store() { kubectl -n keyflow create secret generic "$@" --dry-run=client -o yaml | kubectl apply --server-side -f -; }
#   store configuration --from-file "cluster/hosts/_.$domain"
#   files=(--from-file "cluster/hosts/_.$domain/keyflow.yaml" --from-file=cluster/{ca.pem,read.token,admin.token})
#   for pod in coordinator-{0..4}; do
#     files+=(--from-file "$pod.pem=cluster/hosts/$pod.$domain/node.pem" --from-file "$pod-key.pem=cluster/hosts/$pod.$domain/node-key.pem")
#   done
#   store coordinator-configuration "${files[@]}"
# Start the cluster:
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
  replicas: 5
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: keyflow, role: coordinator}}
  template:
    metadata: {labels: {app: keyflow, role: coordinator}}
    spec:
      enableServiceLinks: false
      terminationGracePeriodSeconds: 40
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, runAsGroup: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: keyflow, role: coordinator}}}
      topologySpreadConstraints:
        # Remove this constraint if the Kubernetes nodes have no zone label.
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: keyflow, role: coordinator}}
      containers:
        - name: keyflow
          image: keyflow:0.3.1
          args: [coordinator, --config, /etc/keyflow/keyflow.yaml]
          env:
            - {name: KEYFLOW_NODE_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: KEYFLOW_NODE_ADVERTISED_HOST, value: "$(KEYFLOW_NODE_NAME).nodes.keyflow.svc.cluster.local"}
            - {name: KEYFLOW_SECURITY_CERTIFICATE_FILE, value: "/etc/keyflow/$(KEYFLOW_NODE_NAME).pem"}
            - {name: KEYFLOW_SECURITY_PRIVATE_KEY_FILE, value: "/etc/keyflow/$(KEYFLOW_NODE_NAME)-key.pem"}
            - {name: KEYFLOW_NODE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          resources: {requests: {cpu: 2, memory: 2Gi}, limits: {memory: 2Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          # /healthz does not depend on other nodes. The limits let a slow start or a load peak pass.
          startupProbe: {httpGet: {path: /healthz, port: 7001, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /healthz, port: 7001, scheme: HTTPS}, periodSeconds: 10, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 7001, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5}
          volumeMounts:
            - {name: configuration, mountPath: /etc/keyflow, readOnly: true}
            - {name: data, mountPath: /var/lib/keyflow}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: temporary, emptyDir: {}}
        - {name: configuration, secret: {secretName: coordinator-configuration, defaultMode: 288}} # 0440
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
  minReadySeconds: 10
  selector: {matchLabels: {app: keyflow, role: worker}}
  template:
    metadata: {labels: {app: keyflow, role: worker}}
    spec:
      enableServiceLinks: false
      terminationGracePeriodSeconds: 600
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, runAsGroup: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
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
          image: keyflow:0.3.1
          args: [worker, --config, /etc/keyflow/keyflow.yaml]
          env:
            - {name: KEYFLOW_NODE_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: KEYFLOW_NODE_ADVERTISED_HOST, value: "$(KEYFLOW_NODE_NAME).nodes.keyflow.svc.cluster.local"}
            - {name: KEYFLOW_NODE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            # For clients outside Kubernetes, see kubernetes-client-service.yaml.
            # - {name: KEYFLOW_NODE_CLIENT_HOST, value: "$(KEYFLOW_NODE_NAME).keyflow.example.org"}
            - {name: KEYFLOW_WORKER_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: KEYFLOW_WORKER_STATE_CAPACITY, value: 3GiB}
          resources: {requests: {cpu: 2, memory: 6Gi}, limits: {memory: 6Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          # /healthz does not depend on other nodes. The limits let a slow start or a load peak pass.
          startupProbe: {httpGet: {path: /healthz, port: 7001, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /healthz, port: 7001, scheme: HTTPS}, periodSeconds: 10, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 7001, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5}
          volumeMounts:
            - {name: configuration, mountPath: /etc/keyflow, readOnly: true}
            - {name: data, mountPath: /var/lib/keyflow}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: temporary, emptyDir: {}}
        - {name: configuration, secret: {secretName: configuration, defaultMode: 288}} # 0440
        - {name: data, emptyDir: {}}
---
# A rollout ignores disruption budgets, and pods that it has yet to update. This policy makes it wait while the other
# ready coordinators are no majority. It needs Kubernetes 1.30, and the right to create cluster-wide objects.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: keyflow-coordinator-majority}
spec:
  paramKind: {apiVersion: policy/v1, kind: PodDisruptionBudget}
  matchConstraints:
    objectSelector: {matchLabels: {app: keyflow, role: coordinator}}
    resourceRules: [{apiGroups: [""], apiVersions: [v1], operations: [DELETE], resources: [pods]}]
  matchConditions:
    - name: rollout
      expression: >
        request.userInfo.username in ['system:serviceaccount:kube-system:statefulset-controller', 'system:kube-controller-manager']
        && !has(oldObject.metadata.deletionTimestamp)
        && oldObject.status.?conditions.orValue([]).exists(condition, condition.type == 'Ready' && condition.status == 'True')
  validations:
    - expression: params.status.expectedPods <= 1 || 2 * (params.status.currentHealthy - 1) > params.status.expectedPods
      message: The other ready coordinators are no majority. Repair the coordinators that are not ready.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: keyflow-coordinator-majority}
spec:
  policyName: keyflow-coordinator-majority
  validationActions: [Deny]
  paramRef: {name: coordinator, parameterNotFoundAction: Allow}
