{{- define "labels" -}}
{app.kubernetes.io/name: bucketbound, app.kubernetes.io/instance: {{ .Release.Name | quote }}}
{{- end }}
