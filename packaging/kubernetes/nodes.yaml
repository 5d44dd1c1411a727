apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidewater
spec:
  serviceName: tidewater-nodes
  replicas: 3
  # After a full stop, one node would otherwise have to replay every shard alone.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      app: tidewater
  template:
    metadata:
      labels:
        app: tidewater
    spec:
      # A service called tidewater would otherwise add variables that start with TIDEWATER_, as settings do.
      enableServiceLinks: false
      # The pause before a stop, drain-timeout, and some slack.
      terminationGracePeriodSeconds: 45
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app: tidewater
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app: tidewater
      containers:
        - name: node
          image: tidewater
          imagePullPolicy: IfNotPresent
          args:
            - node
            - --listen=0.0.0.0:7400
            - --advertise=$(POD_NAME).tidewater-nodes.$(POD_NAMESPACE).svc:7400
            - --tokens-file=/etc/tidewater/tokens/tokens
            - --tls-cert=/etc/tidewater/tls/tls.crt
            - --tls-key=/etc/tidewater/tls/tls.key
            - --tls-ca=/etc/tidewater/tls/ca.crt
            - --dir=/var/cache/tidewater
            # A node sees the machine's free space and not the volume's limit, past which it would be evicted.
            - --cache-size=32GiB
          ports:
            - name: https
              containerPort: 7400
          envFrom:
            - secretRef:
                name: tidewater-store
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.namespace
            # Empty, and so unset, unless the pod has been given its machine's label.
            - name: TIDEWATER_ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
            - name: POD_CORES
              valueFrom:
                resourceFieldRef:
                  resource: requests.cpu
            # Without it a node would count the machine's cores, and take a share of the shards to match.
            - name: TIDEWATER_JAVA_OPTS
              value: -XX:ActiveProcessorCount=$(POD_CORES)
          resources:
            requests:
              cpu: "4"
              memory: 16Gi
              ephemeral-storage: 40Gi
            # No limit on CPU: throttling stops all threads alike, so merges would stall appends.
            limits:
              memory: 16Gi
          # A node answers nothing while it warms up or replays its logs.
          startupProbe:
            httpGet:
              path: /healthz
              port: https
              scheme: HTTPS
            periodSeconds: 2
            timeoutSeconds: 6
            failureThreshold: 300
          livenessProbe:
            httpGet:
              path: /healthz
              port: https
              scheme: HTTPS
            timeoutSeconds: 6
            failureThreshold: 12
          # A restarted node is ready once it has its shards back, so a rolling update stops the next node only then.
          readinessProbe:
            httpGet:
              path: /readyz
              port: https
              scheme: HTTPS
            periodSeconds: 2
            timeoutSeconds: 6
          lifecycle:
            # The node goes on serving while load balancers take it off their lists.
            preStop:
              exec:
                command:
                  - sleep
                  - "10"
          volumeMounts:
            - name: tokens
              mountPath: /etc/tidewater/tokens
            - name: tls
              mountPath: /etc/tidewater/tls
            - name: cache
              mountPath: /var/cache/tidewater
      volumes:
        - name: tokens
          secret:
            secretName: tidewater-tokens
        - name: tls
          secret:
            secretName: tidewater-tls
        - name: cache
          emptyDir:
            sizeLimit: 40Gi
