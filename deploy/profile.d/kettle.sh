# Sends the hub clients of every login shell to this machine's Kettle node. To turn it on:
#
#     ln -s /usr/share/kettle/profile.d/kettle.sh /etc/profile.d/
#
# If the daemon has another --endpoint, copy this file and change the address. A user who
# wants the hub itself sets HF_ENDPOINT=https://huggingface.co.

if [ -z "${HF_ENDPOINT:-}" ]; then
	export HF_ENDPOINT=http://127.0.0.1:7480

	# A client's cache may hold Xet hashes that it got from the hub itself. It would try to
	# download with them, which the node refuses. Uploads then use LFS.
	export HF_HUB_DISABLE_XET="${HF_HUB_DISABLE_XET:-1}"

	# Python sends even loopback requests to HTTP_PROXY, unless it is told not to. Programs
	# differ in which spelling they read, so each keeps its own list or takes the other's.
	no_proxy="${no_proxy:-${NO_PROXY:-}}"
	NO_PROXY="${NO_PROXY:-$no_proxy}"
	[ "$no_proxy" = "*" ] || no_proxy="${no_proxy:+$no_proxy,}127.0.0.1"
	[ "$NO_PROXY" = "*" ] || NO_PROXY="${NO_PROXY:+$NO_PROXY,}127.0.0.1"
	export no_proxy NO_PROXY
fi
