# One node in each pod, on hosts in at least three zones. docs/operate/kubernetes.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: sheaf
spec:
  # It gives each pod its name. Nodes must find each other before they are ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: sheaf}
  ports:
    - {name: peer, port: 7000, protocol: UDP}
    - {name: client, port: 7001}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: sheaf
spec:
  # Any two pods may hold two of a tile's three replicas.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: sheaf}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: sheaf
spec:
  serviceName: sheaf
  replicas: 6
  # No node is ready by itself, so OrderedReady could neither create the cluster nor restart it. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: sheaf}
  template:
    metadata:
      labels: {app.kubernetes.io/name: sheaf}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A node hands its tiles over and exits within 5 s.
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        # Each pod is a machine of the topology, so no two may share a host.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: sheaf}
      # A zonal volume then keeps each pod in the zone that is its site.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: sheaf}
      containers:
        - name: sheaf
          image: sheafstore:0.7.0
          command:
            - /bin/sh
            - -ec
            - |
              trap "exit 0" TERM
              until [ -e "$SHEAF_CREDENTIALS/ca.crt" ]; do sleep 0.2; done
              gzip -dc /etc/sheaf/config/topology.json.gz > /run/sheaf/topology.json
              # Never add --bootstrap: on new volumes, it would create an empty cluster.
              [ -z "$SHEAF_IDENTITY" ] || set -- --identity "$SHEAF_IDENTITY"
              exec sheaf node --topology /run/sheaf/topology.json --name "$POD_NAME" --data-dir /var/lib/sheaf/node --log-format json "$@"
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # A container keeps no record of its cluster, so the identity takes its place.
            - name: SHEAF_IDENTITY
              valueFrom:
                configMapKeyRef: {name: sheaf-identity, key: identity, optional: true}
            - {name: SHEAF_CREDENTIALS, value: /etc/sheaf/credentials}
            - {name: XDG_STATE_HOME, value: /run/sheaf/state}
          ports:
            - {name: peer, containerPort: 7000, protocol: UDP}
            - {name: client, containerPort: 7001}
          # The port opens once the log is replayed.
          startupProbe:
            httpGet: {path: /livez, port: client, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /livez, port: client, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          # It passes once the node's replicas are current, so the next pod may stop.
          readinessProbe:
            httpGet: {path: /readyz, port: client, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1
          # The node keeps within its memory limit. A CPU limit would stall it for longer than the failure timeout.
          resources:
            requests: {cpu: "1", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext: &restricted
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/sheaf}
            - {name: run, mountPath: /run/sheaf}
            - {name: config, mountPath: /etc/sheaf/config, readOnly: true}
            - {name: credentials, mountPath: /etc/sheaf/credentials, readOnly: true}
        # All pods mount one Secret, so a node's own keys are on its volume. publish.sh writes them through this container, which joins
        # them with the Secret's files. It listens on no port.
        - name: credentials
          image: sheafstore:0.7.0
          command:
            - /bin/sh
            - -ec
            - |
              trap "exit 0" TERM
              cd "$SHEAF_CREDENTIALS"
              mkdir -p "nodes/$POD_NAME"
              copy_file() { cat "$1" > .next && mv -f .next "$2"; }
              copy_files() {
                for name in tls.key tls.crt peer.key peer.crt; do
                  copy_file "$KEY_DIRECTORY/$name" "nodes/$POD_NAME/$name" || return
                done
                # The node waits for the last.
                for name in cluster.key read.sha256 write.sha256 admin.sha256 ca.crt; do
                  copy_file "$SECRET_DIRECTORY/$name" "$name" || return
                done
              }
              while true; do
                copy_files || echo "$POD_NAME lacks a file of its credentials; run publish.sh"
                sleep 1
              done
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - {name: SHEAF_CREDENTIALS, value: /etc/sheaf/credentials}
            - {name: SECRET_DIRECTORY, value: /etc/sheaf/secret}
            - {name: KEY_DIRECTORY, value: /var/lib/sheaf/keys}
          resources:
            requests: {cpu: 20m, memory: 32Mi}
            limits: {memory: 32Mi}
          securityContext: *restricted
          volumeMounts:
            - {name: data, mountPath: /var/lib/sheaf}
            - {name: credentials, mountPath: /etc/sheaf/credentials}
            - {name: secret, mountPath: /etc/sheaf/secret, readOnly: true}
      volumes:
        - {name: run, emptyDir: {}}
        - name: credentials
          emptyDir: {medium: Memory}
        - name: config
          configMap: {name: sheaf}
        - name: secret
          secret: {secretName: sheaf-shared, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        # The storage class needs volumeBindingMode: WaitForFirstConsumer.
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
