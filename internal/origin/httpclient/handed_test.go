package httpclient

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func parse(t *testing.T, text string) *url.URL {
	u, err := ParseURL(text)
	if err != nil {
		t.Fatal(err)
	}
	return u
}

func TestWhereAHandedLinkMayLead(t *testing.T) {
	origins, err := source.ParseOrigins([]string{"http://10.0.0.2:9000"})
	if err != nil {
		t.Fatal(err)
	}
	c := New(Config{Hub: parse(t, "http://10.0.0.1"), Origins: origins})
	for link, allowed := range map[string]bool{
		"http://10.0.0.1/blob":             true,
		"http://10.0.0.2:9000/blob":        true,
		"https://1.1.1.1/blob":             true,
		"https://[2606:4700::1111]/blob":   true,
		"http://1.1.1.1/blob":              false,
		"http://10.0.0.1:8080/blob":        false,
		"https://10.0.0.3/blob":            false,
		"https://localhost/blob":           false,
		"https://127.0.0.1/blob":           false,
		"https://0.0.0.0/blob":             false,
		"https://169.254.169.254/latest":   false,
		"https://100.100.100.200/latest":   false,
		"https://[::1]/blob":               false,
		"https://[::ffff:192.168.0.1]/":    false,
		"https://[64:ff9b::a00:1]/blob":    false,
		"https://[2002:a00:1::]/blob":      false,
		"https://[fd00:ec2::254]/latest":   false,
		"https://[fe80::1%25eth0]/private": false,
	} {
		if err := c.checkHanded(t.Context(), Request{}, parse(t, link)); (err == nil) != allowed {
			t.Errorf("%s: got %v, though allowed is %t", link, err, allowed)
		}
	}
}

func TestAHandedLinkCannotRedirectToAnInternalServer(t *testing.T) {
	internal := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the internal server got a request")
	}))
	defer internal.Close()
	hub := httptest.NewServer(http.RedirectHandler(internal.URL, http.StatusFound))
	defer hub.Close()
	c := New(Config{Hub: parse(t, hub.URL)})
	resp, err := c.Send(t.Context(), Request{URL: parse(t, hub.URL), Handed: true})
	if err == nil {
		_ = resp.Body.Close()
	}
	if !errcode.Is(err, errcode.Denied) {
		t.Errorf("got %v", err)
	}
}
