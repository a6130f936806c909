package origin

import (
	"context"
	"fmt"
	"sync"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/origin/oci"
	"github.com/kettle-swarm/kettle/internal/origin/s3"
	"github.com/kettle-swarm/kettle/internal/source"
)

// maxRenewals bounds how often in a row a credential is replaced without bringing any bytes, since some sources give a
// new one every time they are asked.
const maxRenewals = 3

// Token returns the calling user's hub token, or nothing.
func Token() string { return hf.FindLogin(context.Background()).Token }

// Login returns the user name and the secret in a token, if the target's origin lets people choose their passwords. A hub
// and the signer of a URL make their tokens themselves.
func Login(target source.Target, token string) (user, secret string) {
	switch target.Origin() {
	case source.S3Origin:
		return s3.Login(token)
	case source.RegistryOrigin:
		return oci.Login(token, target.Repo)
	default:
		return "", ""
	}
}

// Credential is the calling process's token for one address. It is found when it is first needed, because that may take
// a request or a program. Only one call of Use may run at a time.
type Credential struct {
	address source.Address
	token   string
	found   bool
	fixed   bool
	trouble string // as in hf.Login

	mu       sync.Mutex // guards what follows
	renewals int
	held     map[source.Key]int64 // the most that the caller has had
}

// CredentialFor returns the calling process's credential for an address.
func CredentialFor(address source.Address) *Credential {
	return &Credential{address: address, held: map[source.Key]int64{}}
}

// FixedCredential returns a credential that is always the given token.
func FixedCredential(token string) *Credential {
	return &Credential{token: token, found: true, fixed: true, held: map[source.Key]int64{}}
}

// Use calls use with the token. Temporary credentials can expire in the middle of a download, so after a denial it
// looks for a newer token, and calls use again if there is one.
func (c *Credential) Use(ctx context.Context, use func(token string) error) (err error) {
	if !c.found {
		if c.token, err = c.find(ctx); err != nil {
			return err
		}
		c.found = true
	}
	for {
		err := use(c.token)
		if !errcode.Is(err, errcode.Denied) || !c.mayRenew() {
			return c.explain(err)
		}
		newer, findErr := c.find(ctx)
		if errcode.Is(findErr, errcode.Unavailable) {
			return findErr // The token has only expired, as far as anyone knows.
		} else if findErr != nil || newer == c.token {
			return c.explain(err)
		}
		c.token = newer
	}
}

// explain adds to the hub's refusal what was wrong with the user's login.
func (c *Credential) explain(err error) error {
	if c.trouble != "" && (errcode.Is(err, errcode.Denied) || errcode.Is(err, errcode.RepoNotFound)) {
		return fmt.Errorf("%w\nNote that %s", err, c.trouble)
	}
	return err
}

// Holds says how many bytes of a file the caller has by now. If that is more than ever, the token has worked, and its
// expiry does not count against the next. Any goroutine may call it during Use.
func (c *Credential) Holds(key source.Key, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if bytes > c.held[key] {
		c.held[key], c.renewals = bytes, 0
	}
}

// mayRenew counts a renewal, and reports whether it is allowed.
func (c *Credential) mayRenew() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.renewals++
	return !c.fixed && c.renewals <= maxRenewals
}

func (c *Credential) find(ctx context.Context) (token string, _ error) {
	switch c.address.Origin() {
	case source.HTTPOrigin:
		return c.address.Presigned, nil
	case source.S3Origin:
		return s3.Token(ctx)
	case source.RegistryOrigin:
		token, c.trouble = oci.Token(ctx, c.address.Repo)
		return token, ctx.Err()
	default: // An identifier may turn out to be of a repository.
		login := hf.FindLogin(ctx)
		c.trouble = login.Trouble
		return login.Token, nil
	}
}
