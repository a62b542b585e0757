{{- if .Values.proxy.enabled }}
{{- if not .Values.proxy.allowFrom }}{{ fail "the proxy has no password, so say who may use it in proxy.allowFrom" }}{{ end }}
{{- $labels := include "pawl.labels" (list . "proxy") }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-proxy
  labels: {{- $labels | nindent 4 }}
spec:
  # A machine's old proxy serves until its new one is ready.
  updateStrategy:
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "pawl.pod" . | nindent 6 }}
      nodeSelector: {{ toJson .Values.proxy.nodeSelector }}
      tolerations: {{ toJson .Values.proxy.tolerations }}
      containers:
        - name: proxy
          {{- include "pawl.container" . | nindent 10 }}
          args:
            - proxy
            - --dir=/etc/pawl
            - {{ printf "--user=%s" .Values.proxy.user | quote }}
            - --listen=0.0.0.0:6379
            - --allow-remote
            - --metrics=0.0.0.0:6380
            - --log-json
            {{- range .Values.proxy.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: redis, containerPort: 6379}
            - {name: http, containerPort: 6380}
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
          resources: {{ toJson .Values.proxy.resources }}
          volumeMounts:
            - {name: clients, mountPath: /etc/pawl/clients, readOnly: true}
      volumes:
        - name: clients
          secret: {secretName: {{ .Release.Name }}-clients, defaultMode: 0440}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-proxy
  labels: {{- $labels | nindent 4 }}
spec:
  # This traffic is in the clear, so it stays on its machine.
  internalTrafficPolicy: Local
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: redis, port: 6379}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}-proxy
  labels: {{- $labels | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- $labels | nindent 6 }}
  ingress:
    - from: {{ toJson .Values.proxy.allowFrom }}
      ports: [{port: 6379}]
    - ports: [{port: 6380}]
{{- end }}
