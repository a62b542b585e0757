{{- $active := 0 }}
{{- range .Values.nodes }}{{ if not .retired }}{{ $active = add1 $active }}{{ end }}{{ end }}
{{- if not $active }}{{ fail "list the plan's nodes under `nodes`, as values.yaml shows" }}{{ end }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "pawl.labels" (list . "node") | nindent 4 }}
spec:
  # All but one. `maxUnavailable: 1` would overlook a StatefulSet whose only pod is missing.
  minAvailable: {{ sub $active 1 }}
  selector:
    matchLabels: {{- include "pawl.labels" (list . "node") | nindent 6 }}
