package httpclient

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"
)

func TestAPauseDoesNotCountAgainstTheOriginsAnswer(t *testing.T) {
	t.Parallel()
	const patience, variable = 2 * time.Second, "PAUSED_CLIENT_ASKS"
	if address := os.Getenv(variable); address != "" { // This is the process that is paused.
		at, _ := url.Parse(address + "?" + strconv.Itoa(os.Getpid()))
		c := New(Config{})
		defer c.Close()
		if c.patience = patience; !c.Answers(t.Context(), at) {
			t.Error("the answer was thrown away")
		}
		return
	}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if pid, _ := strconv.Atoi(r.URL.RawQuery); pid > 0 {
			syscall.Kill(pid, syscall.SIGSTOP)
			time.Sleep(patience * 5 / 4)
			syscall.Kill(pid, syscall.SIGCONT)
			time.Sleep(patience / 20)
		}
	}))
	defer server.Close()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+server.URL)
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
