// Package redact takes secrets out of a log where it is written, so that no caller has to remember to.
package redact

import (
	"fmt"
	"log/slog"
	"regexp"
)

// secrets are replaced in this order. A user may type a URL without its scheme, or with spaces, and errors quote what was typed.
var secrets = []struct {
	pattern *regexp.Regexp
	shown   string
}{
	{regexp.MustCompile(`("[^\s"?]+)\?(?:\\.|[^"\\])+`), "$1?…"},
	{regexp.MustCompile(`([^\s?])\?[^\s…]\S*`), "$1?…"},
	{regexp.MustCompile(`([^\s"/:@]):(?:\d*[^\s"/\d\]][^\s"\]]*|\d+)@`), "$1:…@"}, // Digits and then a slash are a port.
	{regexp.MustCompile(`://[^/\s]*@`), "://…@"},
	{regexp.MustCompile(`\bhf_[A-Za-z0-9]{30,}`), "hf_…"},
}

// Attr is the ReplaceAttr of a [slog.HandlerOptions]. It removes queries, passwords and the hub's tokens from the message and from
// every value.
func Attr(_ []string, a slog.Attr) slog.Attr {
	if kind := a.Value.Kind(); kind != slog.KindString && kind != slog.KindAny {
		return a
	}
	text := fmt.Sprintf("%+v", a.Value.Any())
	shown := text
	for _, s := range secrets {
		shown = s.pattern.ReplaceAllString(shown, s.shown)
	}
	if shown == text {
		return a
	}
	return slog.String(a.Key, shown)
}
