{{- with .Values.keeper }}
{{- if .enabled }}
{{- $labels := include "pawl.labels" (list $ "keeper") }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-keeper
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: 1
  # The volume may be attached to only one machine.
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "pawl.pod" $ | nindent 6 }}
      nodeSelector: {{ toJson .nodeSelector }}
      tolerations: {{ toJson .tolerations }}
      containers:
        - name: keeper
          {{- include "pawl.container" $ | nindent 10 }}
          args:
            - keep
            - --dir=/operator/cluster
            - --after={{ int .afterSeconds }}
            - --metrics=0.0.0.0:6381
            - --log-json
          env:
            # For the receipts of the commands that are run in this pod. No snapshot may bring one back.
            - {name: XDG_STATE_HOME, value: /receipts}
            {{- if .passphraseSecret }}
            - {name: PAWL_PASSPHRASE_FILE, value: /etc/pawl/passphrase}
            {{- end }}
          ports:
            - {name: http, containerPort: 6381}
          resources: {{ toJson .resources }}
          volumeMounts:
            - {name: operator, mountPath: /operator}
            - {name: receipts, mountPath: /receipts}
            {{- if .passphraseSecret }}
            - {name: passphrase, mountPath: /etc/pawl, readOnly: true}
            {{- end }}
      volumes:
        - name: operator
          persistentVolumeClaim: {claimName: {{ required "set keeper.claim to the volume that has the operator's folder" .claim | quote }}}
        - name: receipts
          emptyDir: {}
        {{- with .passphraseSecret }}
        - name: passphrase
          secret: {secretName: {{ quote . }}, defaultMode: 0440}
        {{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-keeper
  labels: {{- $labels | nindent 4 }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: http, port: 6381}
{{- end }}
{{- end }}
