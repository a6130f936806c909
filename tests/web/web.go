// Package web has the HTTP client for tests.
package web

import "net/http"

// Client stands in for http.DefaultClient. Closing any httptest.Server closes that one's idle connections, which can fail a request
// that a parallel test has just made.
var Client = &http.Client{Transport: &http.Transport{}}
