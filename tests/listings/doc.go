// Package listings tests, with real processes, which listing a name leads to: after an outage, behind a slow hub,
// beside a member that uses another hub, and with wrong clocks. docs/reference/promises.md says what each test defends.
package listings
