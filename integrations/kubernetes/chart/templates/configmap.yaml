apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "magpie.labels" . | nindent 4 }}
data:
  node.toml: | {{- include "magpie.config" . | nindent 4 }}
  {{- $voters := int (include "magpie.voters" .) }}
  {{- if and (lt $voters 5) (gt (int .Values.replicas) 3) }}
  {{- /* Three of the voters would otherwise begin as a cluster of three, with fewer copies. */}}
  {{- $members := list }}
  {{- range untilStep (ternary 3 0 (eq $voters 3)) (int .Values.replicas) 1 }}
  {{- $id := printf "%s-%d" $.Release.Name . }}
  {{- $host := printf "%s.%s" $id (include "magpie.domain" $) }}
  {{- $members = append $members (dict
        "id" $id "machine" $id "roles" (list "STORAGE") "availability" "READY" "small" false
        "url" (printf "https://%s:7401" $host)
        "peer_address" (printf "%s:7501" $host)
        "storage_address" (printf "%s:7601" $host)) }}
  {{- end }}
  first-members.json: {{ toJson $members | quote }}
  {{- end }}
