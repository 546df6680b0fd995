# For clients.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "magpie.labels" . | nindent 4 }}
  annotations: {{- toYaml .Values.service.annotations | nindent 4 }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "magpie.labels" . | nindent 4 }}
  ports:
    # Not "https", since the port also speaks the binary protocol.
    - {name: tls, port: 7401, targetPort: client}
---
# Gives each pod a name. No pod gets ready before it reaches the others, so the names must not wait for that.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "magpie.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "magpie.labels" . | nindent 4 }}
  ports:
    - {name: tls, port: 7401, targetPort: client}
