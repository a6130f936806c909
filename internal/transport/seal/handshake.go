package seal

import (
	"crypto/tls"
	"encoding/binary"
	"net"
)

// Handshake is a TLS connection that can give its socket back. Whatever is sent through it comes before the first frame.
type Handshake struct {
	*tls.Conn
	dialled bool
}

// Client begins TLS on a socket that this end has dialled.
func Client(socket net.Conn, config *tls.Config) *Handshake {
	return &Handshake{Conn: tls.Client(&recordwise{Conn: socket}, config), dialled: true}
}

// Server begins TLS on a socket that this end has accepted.
func Server(socket net.Conn, config *tls.Config) *Handshake {
	return &Handshake{Conn: tls.Server(&recordwise{Conn: socket}, config)}
}

// Finish returns the two directions of the link. Call it once, after the handshake.
func (h *Handshake) Finish() (out, in *Direction, err error) {
	state := h.ConnectionState()
	secrets, err := state.ExportKeyingMaterial("EXPORTER-kettle-frames", nil, 2*secretLength)
	if err != nil {
		return nil, nil, err
	}
	client, server := NewDirection(Secret(secrets)), NewDirection(Secret(secrets[secretLength:]))
	if h.dialled {
		return client, server, nil
	}
	return server, client, nil
}

// recordwise never reads past the end of a TLS record. Otherwise crypto/tls would read ahead, and swallow the first frames.
type recordwise struct {
	net.Conn
	header [5]byte // It ends in the length of the body.
	filled int     // of header
	left   int     // of the body
}

func (r *recordwise) Read(p []byte) (int, error) {
	if r.left > 0 {
		n, err := r.Conn.Read(p[:min(len(p), r.left)])
		r.left -= n
		return n, err
	}
	n, err := r.Conn.Read(p[:min(len(p), len(r.header)-r.filled)])
	if r.filled += copy(r.header[r.filled:], p[:n]); r.filled == len(r.header) {
		r.filled, r.left = 0, int(binary.BigEndian.Uint16(r.header[3:]))
	}
	return n, err
}
