{{- if lt (int .Values.replicas) (int (include "magpie.voters" .)) }}
{{- fail "replicas must be at least voters. For three nodes, set both to 3" }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "magpie.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.replicas }}
  # The first pod cannot get ready alone. The preStop hook keeps updates to one node at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "magpie.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "magpie.labels" . | nindent 8 }}
      annotations:
        checksum/config: {{ include "magpie.config" . | sha256sum | quote }}
        {{- with .Values.podAnnotations }}
        {{- toYaml . | nindent 8 }}
        {{- end }}
    spec:
      automountServiceAccountToken: false
      # Their variables would begin with MAGPIE_, as settings do.
      enableServiceLinks: false
      # 30 days. Only the preStop hook knows when the node may stop.
      terminationGracePeriodSeconds: 2592000
      imagePullSecrets: {{- toYaml .Values.imagePullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      {{- if .Values.oneNodePerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "magpie.labels" . | nindent 18 }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "magpie.labels" . | nindent 14 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7401
        runAsGroup: 7401
        fsGroup: 7401
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: magpie
          image: {{ .Values.image | quote }}
          args: [node, --config, /etc/magpie/config/node.toml]
          env:
            - name: MAGPIE_ID
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: MAGPIE_MACHINE
              value: $(MAGPIE_ID)
            - name: MAGPIE_HOST
              value: $(MAGPIE_ID).{{ include "magpie.domain" . }}
            # Empty, and so unset, unless Kubernetes copies this label from the machine to the pod.
            - name: MAGPIE_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - name: MAGPIE_JAVA_OPTS
              value: {{ .Values.javaOptions | quote }}
          ports:
            - {name: client, containerPort: 7401}
          startupProbe:
            httpGet: {path: /-/healthy, port: client, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
            terminationGracePeriodSeconds: 120
          livenessProbe:
            httpGet: {path: /-/healthy, port: client, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
            terminationGracePeriodSeconds: 120
          readinessProbe:
            httpGet: {path: /-/ready, port: client, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          lifecycle:
            preStop:
              exec:
                command: [sh, -c, {{ .Files.Get "pre-stop.sh" | quote }}, pre-stop, {{ .Values.minReadySeconds | quote }}]
          resources: {{- toYaml .Values.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/magpie}
            - {name: config, mountPath: /etc/magpie/config, readOnly: true}
            - {name: secrets, mountPath: /etc/magpie/secrets, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config
          configMap:
            name: {{ .Release.Name }}
        - name: secrets
          projected:
            defaultMode: 288 # 0440
            sources:
              - secret:
                  name: {{ .Values.tlsSecret | quote }}
              - secret:
                  name: {{ .Values.tokensSecret | quote }}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.storage.size }}
