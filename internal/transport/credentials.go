package transport

import (
	"crypto/tls"
	"sync"
)

// credentials holds the current TLS configuration, and the open links. Links last for weeks, so
// withdrawing a key must close the links that were made with it.
type credentials struct {
	mu     sync.Mutex
	config *tls.Config
	peers  map[*stream]struct{}
}

func (c *credentials) current() *tls.Config {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.config
}

// admit starts to watch a stream. It closes the stream if the peer's key was withdrawn during the handshake.
func (c *credentials) admit(s *stream) {
	if s.session == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.peers == nil {
		c.peers = map[*stream]struct{}{}
	}
	c.peers[s] = struct{}{}
	c.review(s)
}

func (c *credentials) forget(s *stream) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.peers, s)
}

func (c *credentials) review(s *stream) {
	if verify := c.config.VerifyConnection; verify != nil && verify(*s.session) != nil {
		s.close()
	}
}

// SetTLS replaces Config.TLS, and ends the links whose peers it would not accept.
func (t *Transport) SetTLS(config *tls.Config) {
	c := &t.credentials
	c.mu.Lock()
	defer c.mu.Unlock()
	c.config = config
	for s := range c.peers {
		c.review(s)
	}
}
