package storage

import "github.com/kettle-swarm/kettle/internal/source"

func protectAll(p Protection) func(source.Key) Protection {
	return func(source.Key) Protection { return p }
}

func isolateOnly(isolated source.Key) func(source.Key) Protection {
	return func(key source.Key) Protection { return map[source.Key]Protection{isolated: Isolated}[key] }
}
