{{- define "kettle.name" -}}
{{ contains "kettle" .Release.Name | ternary .Release.Name (print .Release.Name "-kettle") | trunc 50 | trimSuffix "-" }}
{{- end }}

{{- define "kettle.labels" -}}
app.kubernetes.io/name: kettle
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "kettle.image" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}

{{/* What the daemon's and the driver's pods have in common. They must run on the same machines. */}}
{{- define "kettle.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
priorityClassName: {{ .Values.priorityClassName | quote }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
{{- end }}

{{/* A setting's value, as a KETTLE_ variable spells it. */}}
{{- define "kettle.setting" -}}
{{- if kindIs "map" . }}
{{- range $key, $value := . }}{{ $key }}={{ kindIs "slice" $value | ternary (join "," $value) $value }};{{ end }}
{{- else if kindIs "slice" . }}{{ join ";" . }}
{{- else if kindIs "string" . }}{{ . }}
{{- else }}{{ toJson . }}
{{- end }}
{{- end }}
