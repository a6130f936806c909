package hf

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"gopkg.in/ini.v1"
)

// Invariant: the token is the one that the hub's own client would send, or none. It is never another of the user's accounts'.

const (
	// renewalMargin is how long before its end a login is renewed.
	renewalMargin = 10 * time.Minute
	// renewalPatience covers the client's wait for its lock, and then for the hub.
	renewalPatience = 45 * time.Second
)

// Login is the calling user's way into the hub.
type Login struct {
	// Token is empty if there is none.
	Token string
	// Trouble, if set, says why the token is missing or stale. A public repository needs none, so it only explains a refusal.
	Trouble string
}

// FindLogin looks where the hub's own client does, in the same order.
func FindLogin(ctx context.Context) Login {
	if isOn("HF_HUB_DISABLE_IMPLICIT_TOKEN") {
		return Login{Trouble: "no token was sent, because HF_HUB_DISABLE_IMPLICIT_TOKEN is set; unset it, or give --token"}
	}
	if profile := os.Getenv("HF_PROFILE"); profile != "" {
		token := cleanToken(storedLogins().Section("oauth-" + profile).Key("hf_token").Value())
		if token == "" {
			return Login{Trouble: fmt.Sprintf("no token was sent, because HF_PROFILE is %q, and `hf auth login` has saved no such profile", profile)}
		}
		return renewed(ctx, token)
	}
	if os.Getenv("HF_OIDC_RESOURCE") != "" {
		token, err := askClient(ctx)
		if err != nil {
			return Login{Trouble: "no token was sent, because HF_OIDC_RESOURCE is set, and " + err.Error()}
		}
		return Login{Token: token}
	}
	if token := cleanToken(cmp.Or(os.Getenv("HF_TOKEN"), os.Getenv("HUGGING_FACE_HUB_TOKEN"))); token != "" {
		return Login{Token: token}
	}
	text, err := os.ReadFile(tokenPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Login{Trouble: "no token was sent: " + err.Error()}
	}
	return renewed(ctx, cleanToken(string(text)))
}

// storedLogins returns what `hf auth login` has saved. Like the client, it takes a file that it cannot read for an empty one.
func storedLogins() *ini.File {
	options := ini.LoadOptions{IgnoreInlineComment: true, ChildSectionDelimiter: "\n"} // The profile a.b must not inherit a's token.
	logins, err := ini.LoadSources(options, filepath.Join(filepath.Dir(tokenPath()), "stored_tokens"))
	if err != nil {
		return ini.Empty()
	}
	return logins
}

// renewed replaces a saved token that is about to expire, as that of a login in a browser does.
func renewed(ctx context.Context, token string) Login {
	for _, login := range storedLogins().Sections() {
		expiry, err := login.Key("expires_at").Int64()
		if err != nil || login.Key("hf_token").Value() != token || time.Until(time.Unix(expiry, 0)) > renewalMargin {
			continue
		}
		newer, err := askClient(ctx)
		if err != nil {
			return Login{token, "the saved login is at its end, and " + err.Error() + "; run `hf auth login`, or set HF_TOKEN"}
		}
		return Login{Token: newer}
	}
	return Login{Token: token}
}

// askClient has the hub's own command get a token. A renewal spends a secret that the user's other programs share, under
// that client's lock, so Kettle does not do it itself.
func askClient(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, renewalPatience)
	defer cancel()
	command := exec.CommandContext(ctx, "hf", "auth", "token")
	command.WaitDelay = time.Second
	out, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("`hf auth token` failed (%w)", err)
	}
	token, _, _ := bytes.Cut(out, []byte("\n"))
	return cleanToken(string(token)), nil
}

func cleanToken(text string) string {
	return strings.TrimSpace(strings.NewReplacer("\r", "", "\n", "").Replace(text))
}
