package hf

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func freshLink() (*link, error) { return &link{expires: time.Now().Add(time.Minute)}, nil }

func TestLinksExpireAndAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := newLinkCache()
		get := func(i int) *link {
			l, err := cache.get(t.Context(), linkName{url: fmt.Sprint(i)}, freshLink)
			must(t, err)
			return l
		}
		first := get(0)
		time.Sleep(time.Minute)
		second := get(0)
		cache.drop(linkName{url: "0"}, first)
		if second == first || get(0) != second {
			t.Error("an expired link was used, or took its successor with it")
		}
		for i := range maxLinks + 10 {
			get(i)
		}
		if len(cache.links) != maxLinks {
			t.Errorf("the cache holds %d links", len(cache.links))
		}
	})
}

func TestWaitersShareAFailureButNotACancellation(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cache, failure := newLinkCache(), errors.New("no link")
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() {
				_, _ = cache.get(ctx, linkName{}, func() (*link, error) {
					time.Sleep(time.Second)
					if cancelled {
						cancel()
					}
					return nil, failure
				})
			}()
			synctest.Wait()
			if _, err := cache.get(t.Context(), linkName{}, freshLink); (err == nil) != cancelled {
				t.Errorf("first caller cancelled: %v; the second got %v", cancelled, err)
			}
		})
	}
}
