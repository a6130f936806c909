package streams

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAPublishNamesTheStreamThatHoldsItsRoomAndOutlastsIt(t *testing.T) {
	t.Parallel()
	for name, onHolder := range map[string]bool{"on the holder": true, "with the holder as its keeper": false} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 0, nil)
			holder := s.Me().Serve("--namespace", "team", "--quota", "136MiB")
			publisher, step := s.join(), t.TempDir()
			s.on(holder).Run(0, "kettle", "pull", model, "--copy", "--to", t.TempDir())
			for shard := shards; shard < 2*shards; shard++ { // As large as the model, so every shard has to go.
				s.Must(os.WriteFile(filepath.Join(step, fmt.Sprintf("model-%d.safetensors", shard)), makeShard(shard), 0o644))
			}
			worker := s.joinAsWorker()
			l := s.begin(worker, 1)
			l.step()
			if onHolder {
				publisher = holder
			}
			cmd := s.on(publisher).Command("kettle", "publish", step, "team/policy@one")
			reports, err := cmd.StderrPipe()
			s.Must(err)
			s.Must(cmd.Start())
			lines := make(chan string)
			go func() {
				defer close(lines)
				for scanner := bufio.NewScanner(reports); scanner.Scan(); {
					lines <- scanner.Text()
				}
			}()
			for named := false; !named; {
				select {
				case line, more := <-lines:
					if named = strings.Contains(line, "the streams on "+worker.Listen); !more || strings.Contains(line, "mend its disk") {
						t.Fatalf("the publish has named no stream, and says %q", line)
					}
				case <-time.After(2 * time.Second): // A stream that reads nothing loses its files.
					l.step()
				}
			}
			finish(0, l) // The worker has no room, so it needs the holder to the end.
			for range lines {
			}
			s.Must(cmd.Wait())
		})
	}
}
