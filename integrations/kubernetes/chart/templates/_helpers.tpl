{{- define "magpie.labels" -}}
app.kubernetes.io/name: magpie
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* What follows a pod's name in its host name. */}}
{{- define "magpie.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "magpie.config" -}}
data_dir = "/var/lib/magpie/data"
listen = "0.0.0.0"
security.ca = "/etc/magpie/secrets/ca.crt"
security.certificate = "/etc/magpie/secrets/tls.crt"
security.key = "/etc/magpie/secrets/tls.key"
security.tokens = "/etc/magpie/secrets/tokens.toml"
voters = [
{{- range until (int .Values.voters) }}
  { id = "{{ $.Release.Name }}-{{ . }}", host = "{{ $.Release.Name }}-{{ . }}.{{ include "magpie.domain" $ }}" },
{{- end }}
]
{{ .Values.config }}
{{- end }}
