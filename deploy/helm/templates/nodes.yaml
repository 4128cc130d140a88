apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "labels" . }}
spec:
  replicas: {{ .Values.nodes }}
  serviceName: {{ .Release.Name }}-nodes
  # Nodes start together, and are still replaced one at a time. Each takes its databases back before the next leaves.
  podManagementPolicy: Parallel
  minReadySeconds: 15
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete, whenScaled: Delete}
  selector:
    matchLabels: {{ include "labels" . }}
  template:
    metadata:
      labels: {{ include "labels" . }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      serviceAccountName: {{ .Release.Name }}
      # A service called bucketbound would otherwise set BUCKETBOUND_* variables of its own.
      enableServiceLinks: false
      # Five seconds to leave the service, and up to thirty to hand the databases over.
      terminationGracePeriodSeconds: 45
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      topologySpreadConstraints:
        {{- range list "kubernetes.io/hostname" "topology.kubernetes.io/zone" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ include "labels" $ }}
        {{- end }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: {{ required "set image to the one that you built from deploy/Dockerfile" .Values.image | quote }}
          args: [node]
          envFrom:
            - secretRef:
                name: {{ required "set secret to a Secret that has BUCKETBOUND_PASSWORD" .Values.secret | quote }}
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            {{- $ours := dict
              "BUCKETBOUND_BUCKET" (required "set bucket to s3://NAME/PREFIX" .Values.bucket)
              "BUCKETBOUND_LISTEN" "0.0.0.0:5432"
              "BUCKETBOUND_PEER_LISTEN" "$(POD_IP):7000"
              "BUCKETBOUND_HTTP_LISTEN" "0.0.0.0:9100"
              "BUCKETBOUND_THREADS" .Values.cores
              "BUCKETBOUND_MEMORY" (printf "%dMiB" (div (mul .Values.memoryMiB 2) 3))
              "BUCKETBOUND_CACHE_DIR" "/var/cache/bucketbound"
              "BUCKETBOUND_CACHE_SIZE" (printf "%dMiB" (mul .Values.cache.sizeGiB 768))
              "BUCKETBOUND_LOG_FORMAT" "json" }}
            {{- if .Values.tlsSecret }}
            {{- $_ := set $ours "BUCKETBOUND_TLS_CERT" "/etc/bucketbound/tls/tls.crt" }}
            {{- $_ := set $ours "BUCKETBOUND_TLS_KEY" "/etc/bucketbound/tls/tls.key" }}
            {{- end }}
            {{- range $name, $value := mergeOverwrite $ours .Values.env }}
            - {name: {{ $name }}, value: {{ $value | quote }}}
            {{- end }}
          ports:
            - {name: sql, containerPort: 5432}
            - {name: peer, containerPort: 7000}
            - {name: http, containerPort: 9100}
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /health, port: http}
            timeoutSeconds: 5
            failureThreshold: 6
          lifecycle:
            preStop:
              exec:
                command: [sleep, "5"]
          resources:
            requests: {cpu: {{ .Values.cores | quote }}, memory: {{ int .Values.memoryMiB }}Mi}
            limits: {memory: {{ int .Values.memoryMiB }}Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cache, mountPath: /var/cache/bucketbound}
            - {name: tmp, mountPath: /tmp}
            {{- if .Values.tlsSecret }}
            - {name: tls, mountPath: /etc/bucketbound/tls, readOnly: true}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- if .Values.tlsSecret }}
        - name: tls
          secret: {secretName: {{ .Values.tlsSecret | quote }}}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: cache}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.cache.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ int .Values.cache.sizeGiB }}Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "labels" . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "labels" . }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "labels" . }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
automountServiceAccountToken: false
