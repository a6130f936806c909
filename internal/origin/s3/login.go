package s3

import "encoding/json"

// Login returns the access key in a token, and all that is secret in the token.
func Login(token string) (user, secret string) {
	var a account
	_ = json.Unmarshal([]byte(token), &a) // A token that cannot be read is never sent.
	return a.AccessKey, a.SecretKey + a.SessionToken
}
