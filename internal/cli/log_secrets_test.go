package cli

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestNoCallerCanPutASecretInTheLog(t *testing.T) {
	for _, format := range []string{"text", "json"} {
		for _, text := range []string{
			"https://host/w.bin?api_key=SECRET@0123 is pinned", `nothing here is "https://host/w.bin?key=a SECRET"; see ls`,
			"host/w.bin?SECRET", "https://me:SECRET@host/w.bin", "host/w.bin with hf_" + strings.Repeat("SECRET", 6),
			"https://me:SECRET/a@host/w.bin", "me:SECRET@host/w.bin", "https://[::1]:5000/host/w.bin@sha256:0",
			"host/w.bin?a=SECRET and host/x?b=SECRET",
		} {
			var out strings.Builder
			q := newLogQueue(&out)
			log, err := newLogger(config.Settings{LogLevel: "info", LogFormat: format}, new(slog.LevelVar), q)
			if err != nil {
				t.Fatal(err)
			}
			log.With("with", text).Info(text, "error", errors.New(text), "list", []string{text}, "target", source.Target{URL: text})
			q.close()
			if line := out.String(); strings.Contains(line, "SECRET") || strings.Count(line, "host/w.bin") != 5 {
				t.Errorf("the log has %s", line)
			}
		}
	}
}
