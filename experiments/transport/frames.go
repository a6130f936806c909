//go:build linux

package main

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
)

// A request is a piece's offset. A frame is a length, then that many bytes.
const requestSize, headerSize, tagSize = 8, 4, 16

func sendFrames(listener net.Listener, src source) {
	link := newLink(must(listener.Accept()), tls.Server)
	requests := bufio.NewReader(link.stream)
	buf, request := make([]byte, *frame), make([]byte, requestSize)
	for {
		if _, err := io.ReadFull(requests, request); err != nil {
			return
		}
		first := int64(binary.BigEndian.Uint64(request))
		for off := first; off < first+*piece; off += int64(len(buf)) {
			link.send(src(buf, off))
		}
	}
}

func receiveFrames(addr string, dst sink) {
	link := newLink(must(net.Dial("tcp", addr)), tls.Client)
	var asked int64
	for off := int64(0); off < *size; off += int64(*frame) {
		for ; asked < *size && asked+*piece <= off+*window; asked += *piece {
			must(link.stream.Write(binary.BigEndian.AppendUint64(nil, uint64(asked))))
		}
		dst(link.receive(), off)
	}
}

// A link carries frames in the way that -mode chooses.
type link struct {
	stream net.Conn // carries requests
	frames net.Conn
	under  *underlay
	buf    []byte
	aead   cipher.AEAD // in sealed mode only
	nonce  [12]byte
}

func newLink(raw net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn) *link {
	l := &link{under: &underlay{Conn: raw, reader: raw}, buf: make([]byte, *frame+tagSize)}
	if *socket > 0 {
		check(raw.(*net.TCPConn).SetWriteBuffer(*socket))
		check(raw.(*net.TCPConn).SetReadBuffer(*socket))
	}
	if *mode == "plain" {
		l.stream, l.frames = raw, raw
		return l
	}
	conn := secure(l.under, tlsConfig())
	check(conn.Handshake())
	l.stream, l.frames = conn, conn
	switch *mode {
	case "buffered":
		l.under.reader = bufio.NewReaderSize(raw, *frame)
	case "sealed":
		// Not a protocol to use: it bounds what leaving TLS records could save.
		state := conn.ConnectionState()
		key := must(state.ExportKeyingMaterial("frames", nil, 16))
		l.frames, l.aead = raw, must(cipher.NewGCM(must(aes.NewCipher(key))))
	}
	return l
}

func (l *link) nextNonce() []byte {
	binary.BigEndian.PutUint64(l.nonce[:], binary.BigEndian.Uint64(l.nonce[:])+1)
	return l.nonce[:]
}

func (l *link) send(data []byte) {
	if l.aead != nil {
		data = l.aead.Seal(l.buf[:0], l.nextNonce(), data, nil)
	}
	l.under.corked = *mode == "corked" || *mode == "buffered"
	parts := net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(data))), data}
	must(parts.WriteTo(l.frames))
	l.under.flush()
}

func (l *link) receive() []byte {
	must(io.ReadFull(l.frames, l.buf[:headerSize]))
	data := l.buf[:binary.BigEndian.Uint32(l.buf)]
	must(io.ReadFull(l.frames, data))
	if l.aead != nil {
		return must(l.aead.Open(data[:0], l.nextNonce(), data, nil))
	}
	return data
}

// An underlay sits beneath TLS. While corked it gathers records for one write.
type underlay struct {
	net.Conn
	reader  io.Reader
	corked  bool
	pending []byte
}

func (u *underlay) Read(p []byte) (int, error) { return u.reader.Read(p) }

func (u *underlay) Write(p []byte) (int, error) {
	if !u.corked {
		return u.Conn.Write(p)
	}
	u.pending = append(u.pending, p...)
	return len(p), nil
}

func (u *underlay) flush() {
	if len(u.pending) > 0 {
		must(u.Conn.Write(u.pending))
	}
	u.pending, u.corked = u.pending[:0], false
}
