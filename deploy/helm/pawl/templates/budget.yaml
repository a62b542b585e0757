{{- $labels := include "pawl.labels" (list . "node") }}
{{- $active := list }}
{{- range $number, $node := .Values.nodes }}{{ if not $node.retired }}{{ $active = append $active (toString $number) }}{{ end }}{{ end }}
{{- if not $active }}{{ fail "list the plan's nodes under `nodes`, as values.yaml shows" }}{{ end }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{- include "pawl.keep" $ | nindent 4 }}
spec:
  # All but one. `maxUnavailable: 1` would overlook a StatefulSet whose only pod is missing.
  minAvailable: {{ sub (len $active) 1 }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
    matchExpressions: [{key: pawl/node, operator: In, values: {{ toJson $active }}}]
---
{{- /*
A rollback leaves the nodes that were added since, which the budget above does not count, so they must not be evicted.
Kubernetes evicts no pod that has two budgets. One with `maxUnavailable: 0` would do that too, but AKS then refuses every upgrade.
*/}}
{{- range list "unlisted" "unlisted-twin" }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{- include "pawl.keep" $ | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
    matchExpressions: [{key: pawl/node, operator: NotIn, values: {{ toJson $active }}}]
---
{{- end }}
