apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "labels" . }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{ include "labels" . }}
  ports:
    - {name: sql, port: 5432, targetPort: sql}
---
# For monitors. Nodes find each other through the bucket.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{ include "labels" . }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "labels" . }}
  ports:
    - {name: http, port: 9100, targetPort: http}
---
# Only nodes may reach the peer port.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "labels" . }}
spec:
  podSelector:
    matchLabels: {{ include "labels" . }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 5432}, {port: 9100}]
    - ports: [{port: 7000}]
      from:
        - podSelector:
            matchLabels: {{ include "labels" . }}
