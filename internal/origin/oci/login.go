package oci

// Login returns the user name in a token for a repository's registry, and all that is secret in the token.
func Login(token, repo string) (user, secret string) {
	login := loginIn(token, repo)
	return login.Username, login.Password + login.RefreshToken + login.AccessToken
}
