# Set the image, --store and --public-url below, and create the secret:
#
#   kubectl create secret generic flotilla \
#     --from-literal=FLOTILLA_ADMIN_TOKEN="$(openssl rand -hex 32)" \
#     --from-literal=AWS_REGION=... \
#     --from-literal=AWS_ACCESS_KEY_ID=... --from-literal=AWS_SECRET_ACCESS_KEY=...
#
# The admin token also decrypts the secret that signs database tokens, so keep a copy, and change it as
# in docs/security.md.
#
# Nodes find each other through the bucket and keep nothing durable, so a Deployment is enough.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: flotilla
spec:
  replicas: 3
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: { app: flotilla }
  template:
    metadata:
      labels: { app: flotilla }
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "8080"
    spec:
      # Longer than the preStop delay and --drain-timeout together.
      terminationGracePeriodSeconds: 80
      enableServiceLinks: false
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: flotilla }
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: flotilla
          image: flotilla:0.6.0
          args:
            - node
            - --store=s3://BUCKET/PREFIX
            - --listen=0.0.0.0:8080
            - --peer-listen=$(POD_IP):7070
            # The URL that clients use: that of the Service, or of an Ingress in front of it.
            - --public-url=https://DOMAIN
            - --cache-dir=/var/cache/flotilla
            - --core-count=$(CORE_COUNT)
            - --log-format=json
          envFrom:
            - secretRef: { name: flotilla }
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: { fieldPath: status.podIP }
            # Without a CPU limit, the node would size its thread pools for the whole host.
            - name: CORE_COUNT
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
          ports:
            - { name: client, containerPort: 8080 }
            - { name: peer, containerPort: 7070 }
          # Not /health?strict: a store stall would empty the Service, and a slow pod block rollouts.
          readinessProbe:
            httpGet: { path: /health, port: client }
            periodSeconds: 2
            timeoutSeconds: 5
          # A starting node waits up to 5 minutes for a store that does not answer, before it serves any route.
          startupProbe:
            httpGet: { path: /version, port: client }
            periodSeconds: 2
            failureThreshold: 180
          # Not /health: a joining node fails it during a store outage, which a restart does not end.
          livenessProbe:
            httpGet: { path: /version, port: client }
            timeoutSeconds: 5
            failureThreshold: 6
          lifecycle:
            # Lets the Service remove the pod before the port closes. Needs Kubernetes 1.30.
            preStop:
              sleep: { seconds: 5 }
          # No CPU limit: throttling pauses the whole process, which delays every commit.
          resources:
            requests: { cpu: "4", memory: 4Gi, ephemeral-storage: 32Gi }
            limits: { memory: 6Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: cache, mountPath: /var/cache/flotilla }
      volumes:
        - { name: cache, emptyDir: {} }
---
apiVersion: v1
kind: Service
metadata:
  name: flotilla
spec:
  selector: { app: flotilla }
  ports:
    - { name: client, port: 8080, targetPort: client }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: flotilla
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app: flotilla }
