apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "magpie.labels" . | nindent 4 }}
data:
  node.toml: | {{- include "magpie.config" . | nindent 4 }}
