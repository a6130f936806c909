package network

import (
	"cmp"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// DefaultQueue is how much traffic a link queues before it drops any.
const DefaultQueue = 100 * time.Millisecond

// DefaultPacket is the MTU of ordinary Ethernet.
const DefaultPacket = 1500

const (
	// headerSize is what Ethernet, IP and TCP with timestamps add to a segment. Links are shaped to carry their rate in
	// payload, so a floor can use the rate as it is written.
	headerSize     = 66
	ethernetHeader = 14

	// burstTime is how much a link may send at once, to make up for a late timer. The shaper splits any offloaded
	// packet that is larger than that into frames, so a thin link carries single frames, as a real one does.
	burstTime      = 10 * time.Millisecond
	minBurstFrames = 2
	// minQueueFrames leaves room for TCP's initial window on the thinnest links.
	minQueueFrames = 11
)

// Each shaped device has an HTB root, which only sorts packets. Bare acknowledgements leave at once, and all else
// goes to one class, whose queue is a token bucket filter. Otherwise a thin uplink would cap the download too.
var (
	rootHandle = netlink.MakeHandle(1, 0)
	dataClass  = netlink.MakeHandle(1, 1)
	// buckets numbers the token bucket filters. A change of rate needs a new one: a filter that is changed in place
	// stalls for ever behind a queued packet that is larger than its new burst.
	buckets atomic.Uint32
)

// limit caps the payload that leaves through the end, and drops what was queued there. Zero lifts the cap.
func (e end) limit(rate int64, queue time.Duration) error {
	return e.with(func(link netlink.Link) error {
		root := netlink.NewHtb(netlink.QdiscAttrs{
			LinkIndex: link.Attrs().Index, Handle: rootHandle, Parent: netlink.HANDLE_ROOT,
		})
		if err := addRoot(root); err != nil && !errors.Is(err, unix.EEXIST) {
			return err
		}
		if rate == 0 {
			return netlink.QdiscDel(root)
		}
		frame := int64(link.Attrs().MTU) + ethernetHeader
		wire := rate * (frame - missingHeader(link)) / (frame - headerSize)
		burst := min(max(bytesIn(burstTime, wire), minBurstFrames*frame), math.MaxInt32/2)
		queued := min(max(bytesIn(cmp.Or(queue, DefaultQueue), wire), minQueueFrames*frame), math.MaxInt32/2)
		return netlink.QdiscReplace(&netlink.Tbf{
			QdiscAttrs: netlink.QdiscAttrs{
				LinkIndex: root.LinkIndex,
				Handle:    netlink.MakeHandle(uint16(2+buckets.Add(1)%0x7000), 0),
				Parent:    dataClass,
			},
			Rate:   uint64(wire),
			Buffer: netlink.Xmittime(uint64(wire), uint32(burst)),
			Limit:  uint32(burst + queued),
		})
	})
}

func addRoot(root *netlink.Htb) error {
	const outOfReach = 400e9 // bits a second
	_, minor := netlink.MajorMinor(dataClass)
	root.Defcls = uint32(minor)
	if err := netlink.QdiscAdd(root); err != nil {
		return err
	}
	err := netlink.ClassAdd(netlink.NewHtbClass(
		netlink.ClassAttrs{LinkIndex: root.LinkIndex, Parent: rootHandle, Handle: dataClass},
		netlink.HtbClassAttrs{Rate: outOfReach, Buffer: 64 << 20, Cbuffer: 64 << 20, Quantum: 64 << 10}))
	// A TCP header with timestamps is 32 bytes, and longer with one, two or three SACK blocks.
	for _, tcpHeader := range []uint32{32, 44, 52, 60} {
		err = errors.Join(err, netlink.FilterAdd(bareAcks(root.LinkIndex, tcpHeader)))
	}
	return err
}

// bareAcks matches the packets that end with a TCP header of the given length and have no SYN, FIN or RST. Giving
// them the root as their class makes HTB send them directly.
func bareAcks(device int, tcpHeader uint32) netlink.Filter {
	const ipHeader = 20
	totalLength := netlink.TcU32Key{Off: 0, Mask: 0x0000ffff, Val: ipHeader + tcpHeader}
	offsetAndFlags := netlink.TcU32Key{Off: ipHeader + 12, Mask: 0xf0070000, Val: tcpHeader / 4 << 28}
	return &netlink.U32{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: device, Parent: rootHandle, Priority: 1, Protocol: unix.ETH_P_IP},
		ClassId:     rootHandle,
		Sel: &netlink.TcU32Sel{
			Flags: netlink.TC_U32_TERMINAL,
			Keys:  []netlink.TcU32Key{totalLength, offsetAndFlags},
		},
	}
}

func bytesIn(d time.Duration, rate int64) int64 { return int64(d.Seconds() * float64(rate)) }
