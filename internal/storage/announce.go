package storage

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/source"
)

type beforeImportKey struct{}

// BeforeImport returns a context under which an import calls before with its keys, as soon as it knows them. Nothing
// is stored under them until that has returned nil, and then what ctx already had it call.
func BeforeImport(ctx context.Context, before func([]source.Key) error) context.Context {
	return context.WithValue(ctx, beforeImportKey{}, append([]func([]source.Key) error{before}, importHooks(ctx)...))
}

func importHooks(ctx context.Context) []func([]source.Key) error {
	hooks, _ := ctx.Value(beforeImportKey{}).([]func([]source.Key) error)
	return hooks
}

func beforeImport(ctx context.Context, keys []source.Key) error {
	for _, before := range importHooks(ctx) {
		if err := before(keys); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) announceImport(ctx context.Context, keys []source.Key) error {
	if err := beforeImport(ctx, keys); err != nil {
		return err
	}
	for _, key := range keys {
		s.announceNew(key)
	}
	return nil
}

func (s *Store) announceNew(key source.Key) {
	if s.OnNew != nil && !s.Has(key) && key.Kind != source.Draft {
		s.OnNew(key)
	}
}

// giveUp is erase for a key under which nothing new is about to be stored.
func (s *Store) giveUp(key source.Key) (err error) {
	if !s.forgetPacked(key) {
		err = s.erase(key)
	}
	if err == nil {
		s.announceGone(key)
	}
	return err
}

// announceGone calls OnGone for a key that has been removed, unless a crash could bring it back from a pack.
func (s *Store) announceGone(key source.Key) {
	if s.OnGone != nil && (key.Kind == source.Pack || !s.MayHave(key)) {
		s.OnGone(key)
	}
}
