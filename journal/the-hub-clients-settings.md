# The hub client's settings

2027-01-08

**The problem.** `HF_HOME=$HOME/hf`, as `/etc/environment` leaves it, put weights in a folder called `$HOME`, and `HF_PROFILE` sent another account's token. The cache and the token each had
their own partial copy of the client's rules. There is now one, written from `constants.py` and `_auth.py` of `huggingface_hub` 2.10.0.

| Setting | Options | Chosen |
|---|---|---|
| An expiring login, and OIDC | Speak OAuth; or run `hf auth token` | The command. A renewal may rotate a secret that other programs share under the client's lock, and whoever has such a login has the client. |
| A profile that does not exist | Fail; or send no token | No token, as the client does. A refusal says why. |
| Shared blobs | Keep a right link; or replace it | Replace it, and remove the shared blob with its last link. The node has the bytes anyway, and every check of a delivery stays as it is. |
| `HF_HUB_OFFLINE` | Stop pulls; or leave it to the programs | Left to the programs. People export it so that a job reads only what Kettle has fetched, and the last release then still pulls. |
| An empty variable | The current folder, as in the client; or unset | Unset. |
| Proxies | Go's rules; or Python's | Python's: `ALL_PROXY` counts, and lower case wins. Nine settings were compared with httpx. It adds 0.8 MB to the binary. |
| `REQUESTS_CA_BUNDLE` | Ignore it, as the present client does; or trust it too | Trust it. Older clients read nothing else, so sites still set it. |
| A cache without symbolic links | Ask for the variable; or try to make one | Try, as the client does. |
| A small home, and `HF_HOME` elsewhere | Put the store there; or fail, naming `--data` | At first, fail: that filesystem may lack locks or sockets, or be shared between machines, and such pulls work today. `pull` now goes there once the home has failed, which breaks none of those. |
| No home, and only `--to` | A store in the temporary folder; or fail, naming `--data` | Fail. That folder is often memory, or counts against a container's limit. |
