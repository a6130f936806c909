package origin

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/origin/s3"
	"github.com/kettle-swarm/kettle/internal/source"
)

// maxRenewals bounds how often a credential is replaced, since some sources give a new one every time they are asked.
const maxRenewals = 3

// Token is [hf.Token].
func Token() string { return hf.Token() }

// Credential is the calling process's token for one address. It is found when it is first needed, because that may take
// a request or a program. It is not safe for concurrent use.
type Credential struct {
	address  source.Address
	token    string
	found    bool
	renewals int
}

// CredentialFor returns the calling process's credential for an address.
func CredentialFor(address source.Address) *Credential { return &Credential{address: address} }

// FixedCredential returns a credential that is always the given token.
func FixedCredential(token string) *Credential {
	return &Credential{token: token, found: true, renewals: maxRenewals}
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
		if !errcode.Is(err, errcode.Denied) || c.renewals == maxRenewals {
			return err
		}
		newer, findErr := c.find(ctx)
		if findErr != nil || newer == c.token {
			return err
		}
		c.token = newer
		c.renewals++
	}
}

func (c *Credential) find(ctx context.Context) (string, error) {
	switch c.address.Origin() {
	case source.HTTPOrigin:
		return c.address.Presigned, nil
	case source.S3Origin:
		return s3.Token(ctx)
	default: // An identifier may turn out to be of a repository.
		return hf.Token(), nil
	}
}
