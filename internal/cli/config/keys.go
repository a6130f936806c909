package config

import (
	"os"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
)

// Keys reads the key file: the fleet key, then any others that are still
// accepted. Blank lines and lines that start with # are skipped.
func (s Settings) Keys() (current auth.Key, old []auth.Key, _ error) {
	const advice = "make a key with `kettle keygen`, or copy the file from another node"
	text, err := os.ReadFile(s.KeyFile)
	if os.IsPermission(err) {
		return current, nil, errcode.New(errcode.Invalid, "cannot read the fleet key: %w; let this user read it", err)
	} else if err != nil {
		return current, nil, errcode.New(errcode.Invalid, "cannot read the fleet key: %w; %s", err, advice)
	}
	var keys []auth.Key
	for i, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") { // Windows editors start a file with that mark.
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		key, err := auth.ParseKey(line)
		if err != nil { // the line may be a secret, so it is not quoted
			return current, nil, errcode.New(errcode.Invalid, "line %d of %s is not a fleet key; %s", i+1, s.KeyFile, advice)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return current, nil, errcode.New(errcode.Invalid, "%s holds no fleet key; %s", s.KeyFile, advice)
	}
	return keys[0], keys[1:], nil
}
