{{- define "magpie.labels" -}}
app.kubernetes.io/name: magpie
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* What follows a pod's name in its host name. */}}
{{- define "magpie.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The number of voters. A release that exists has one line for each in its file. */}}
{{- define "magpie.voters" -}}
{{- $file := dig "data" "node.toml" "" (lookup "v1" "ConfigMap" .Release.Namespace .Release.Name) }}
{{- $installed := len (regexFindAll "(?m)^  \\{ id = " $file -1) }}
{{- int .Values.voters | default $installed | default 4 }}
{{- end }}

{{- define "magpie.config" -}}
data_dir = "/var/lib/magpie/data"
listen = "0.0.0.0"
security.ca = "/etc/magpie/secrets/ca.crt"
security.certificate = "/etc/magpie/secrets/tls.crt"
security.key = "/etc/magpie/secrets/tls.key"
security.tokens = "/etc/magpie/secrets/tokens.toml"
voters = [
{{- range until (int (include "magpie.voters" .)) }}
  { id = "{{ $.Release.Name }}-{{ . }}", host = "{{ $.Release.Name }}-{{ . }}.{{ include "magpie.domain" $ }}" },
{{- end }}
]
{{ .Values.config }}
{{- end }}
