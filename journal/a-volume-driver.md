# A volume driver

2027-01-05

A pod could use Kettle only with `hostPath` or `hostNetwork`, which the restricted profile forbids, and then it copied the
model at each start. An inline CSI volume is the one way that profile lets a pod name a machine's files. The driver is a
command of its own: gRPC stays out of `kettle`, and the daemon, which talks to the network, stays unprivileged.

## Who remembers the volumes

| Option | Verdict |
|---|---|
| The driver keeps a job's lock for each | Restarting the driver would let eviction remove the files under running pods. |
| Timed holds, which the driver renews | The same, after a long enough outage. |
| A state file of the driver's | A third record to keep in step with the daemon's and the kernel's. |
| **The daemon records the mount's path in the hold** | Chosen. The driver compares that list with the kernel's mounts every five seconds. |

That one comparison covers a reboot, an unmount while the daemon was down, and a driver killed between the hold and the mount.

For a reboot that was wrong: the pod is still there, and its weights could be evicted before the kubelet mounted them again. The
driver now looks for the mount point, which outlasts a reboot and is removed with the pod. A grace period was the other way,
but a kubelet that cannot reach its API server may take any time.

## Read-only, really

The driver is root, and an inode delivered to root is shared with nobody. That would cost a second copy whenever a
user of the machine had the model too. A read-only mount binds root as well, so volumes count as ordinary readers. This
makes the mount's flag matter. The usual way, a bind mount and then a remount, fails the test in which the driver has a
mount namespace of its own: the first step propagates to the host, and the second does not, so root could write there.
The driver makes the folder read-only at a private place, and mounts it from there. `mount_setattr` would do it in
one step, but needs Linux 5.12. A volume without `readOnly: true` is refused, since the runtime could mount it writable again.

Being root would also give every pod the operator's right to pull any URL through the machine's network. The driver asks
to be treated as an ordinary user.

## Downloads longer than a call

The kubelet gives a mount two minutes, and a checkpoint takes ten. Ending the download with the call would have left
the machine idle through each back-off. So it goes on, and each call answers just before its deadline with the progress,
which the kubelet shows as an event.

## Seeds

One headless Service over all daemons is the simplest chart, and is the default. But members probe every seed when their
coordinator is late, which for 1,000 seeds is a million probes. Taking only the first few addresses is unsafe: a daemon
that started early and saw only itself might never be among the others' few, and would stay a site of its own. So large
clusters label their seeds, and those get a DaemonSet of their own. This is from reading the code; no cluster was run.
