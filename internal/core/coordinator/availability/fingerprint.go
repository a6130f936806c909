package availability

import "github.com/kettle-swarm/kettle/internal/wire"

// Fingerprint returns that of the file's key.
func (f *File) Fingerprint() wire.Fingerprint { return f.fingerprint }
