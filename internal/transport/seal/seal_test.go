package seal

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
)

// The vectors come from Python's cryptography package, by the text of docs/reference/protocol.md.
func TestRecordsAreAsTheProtocolSays(t *testing.T) {
	d := NewDirection(Secret{1})
	for i, want := range []string{
		"f0d165efd353ec7e693df63898a76befc9721b3bea60",
		"b7e74139a8fa68f09fd4949c4500cd1f4510d95feaad",
		"5b7869c6b3b4c93a5fa556f53e72e2acaecd6a35dba5", // under the next key
	} {
		if got := hex.EncodeToString(d.Seal(nil, []byte("kettle"))); got != want {
			t.Errorf("record %d is %s", i, got)
		}
		d.bytes = max(d.bytes, keyLife-1)
	}
}

// FuzzOnlyWhatWasSentIsOpened sends records of one length across a change of key, and overwrites some of the stream with
// other bytes, or with another part of itself.
func FuzzOnlyWhatWasSentIsOpened(f *testing.F) {
	const records, length = 8, 4 + Overhead
	f.Add([]byte{}, uint8(0), uint8(0), uint8(0))
	f.Add([]byte{0xff}, uint8(70), uint8(0), uint8(0))
	f.Add([]byte{}, uint8(length), uint8(0), uint8(length))          // repeated
	f.Add([]byte{}, uint8(4*length), uint8(0), uint8(length))        // repeated, with the same number under the next key
	f.Add([]byte{}, uint8(length), uint8(2*length), uint8(3*length)) // dropped
	f.Fuzz(func(t *testing.T, patch []byte, to, from, count uint8) {
		out, in := NewDirection(Secret{1}), NewDirection(Secret{1})
		out.bytes, in.bytes = keyLife-4*length, keyLife-4*length
		var sent []byte
		for range records {
			sent = out.Seal(sent, []byte("same"))
		}
		got, at := slices.Clone(sent), int(to)%len(sent)
		moved := sent[int(from)%len(sent):]
		copy(got[at:], moved[:min(int(count), len(moved))])
		copy(got[at:], patch)
		for i := 0; i < len(sent); i += length {
			content, err := in.Open(nil, got[i:][:length])
			if !bytes.Equal(got[i:][:length], sent[i:][:length]) {
				if !errors.Is(err, ErrForged) {
					t.Fatalf("a forged record at %d gives %q, %v", i, content, err)
				}
				return
			}
			if string(content) != "same" {
				t.Fatalf("the record at %d gives %q, %v", i, content, err)
			}
		}
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// connect returns the client's first record, and the server's directions. The record is sent right behind a greeting,
// before the server has read that.
func connect(t *testing.T) (record []byte, out, in *Direction) {
	config, listener := must(auth.TLS(auth.Key{})), must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near, far := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
	defer far.Close()
	var dialling sync.WaitGroup
	dialling.Go(func() {
		defer near.Close()
		client := Client(near, config)
		must(io.WriteString(client, "hello"))
		out, _, err := client.Finish()
		must(near.Write(must(out, err).Seal(nil, []byte("first"))))
	})
	server := Server(far, config)
	if err := server.Handshake(); err != nil {
		t.Fatal(err)
	}
	dialling.Wait()
	must(io.ReadFull(server, make([]byte, len("hello"))))
	out, in, err := server.Finish()
	return must(io.ReadAll(far)), out, must(in, err)
}

func TestEachDirectionOfEachLinkHasItsOwnKey(t *testing.T) {
	record, back, in := connect(t)
	if content, err := in.Open(nil, record); string(content) != "first" {
		t.Errorf("the first record gives %q, %v", content, err)
	}
	_, _, otherLink := connect(t)
	for _, d := range []*Direction{back, otherLink} {
		if _, err := d.Open(nil, record); !errors.Is(err, ErrForged) {
			t.Errorf("another direction gives %v", err)
		}
	}
}
