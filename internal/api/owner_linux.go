package api

import (
	"bytes"
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// socketID is the kernel's inet_diag_sockid.
type socketID struct {
	From, To        [2]byte
	FromIP, ToIP    [16]byte
	Interface       uint32
	Cookie, Cookie2 uint32
}

// socketOwner asks the kernel who has the TCP socket at one address that is connected to another. It fails if that socket
// is on another machine, or has been closed.
func socketOwner(from, to netip.AddrPort) (uid int, ok bool) {
	const anyCookie, allStates = ^uint32(0), ^uint32(0)
	var question struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		_                [2]byte
		States           uint32
		ID               socketID
	}
	question.Header = unix.NlMsghdr{Len: uint32(binary.Size(question)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	question.Family, question.Protocol, question.States = unix.AF_INET6, unix.IPPROTO_TCP, allStates
	if from.Addr().Unmap().Is4() {
		question.Family = unix.AF_INET
	}
	id := &question.ID
	id.Cookie, id.Cookie2 = anyCookie, anyCookie
	binary.BigEndian.PutUint16(id.From[:], from.Port())
	binary.BigEndian.PutUint16(id.To[:], to.Port())
	copy(id.FromIP[:], from.Addr().Unmap().AsSlice())
	copy(id.ToIP[:], to.Addr().Unmap().AsSlice())

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, false
	}
	defer func() { _ = unix.Close(fd) }()
	message, _ := binary.Append(nil, binary.NativeEndian, question) // Its size is fixed.
	reply := make([]byte, 1<<10)
	n := 0
	if _, err = unix.Write(fd, message); err == nil {
		n, err = unix.Read(fd, reply) // The kernel has answered by now.
	}
	var answer struct {
		Header     unix.NlMsghdr
		_          [4]byte
		ID         socketID
		_          [3]uint32
		UID, Inode uint32
	}
	if err != nil || binary.Read(bytes.NewReader(reply[:n]), binary.NativeEndian, &answer) != nil {
		return 0, false
	}
	// If there is no such socket, the kernel may describe one that listens on the port.
	return int(answer.UID), answer.Header.Type == unix.SOCK_DIAG_BY_FAMILY && answer.ID.To == id.To && answer.Inode != 0
}
