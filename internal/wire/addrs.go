package wire

// PackedAddrs is a long list of addresses in a fifth of the memory. Each is a byte for its length, and then its binary form.
type PackedAddrs []byte

// PackAddrs returns some addresses in that form.
func PackAddrs(addrs []Addr) (packed PackedAddrs) {
	for _, addr := range addrs {
		form, _ := addr.MarshalBinary() // It never fails.
		packed = append(append(packed, byte(len(form))), form...)
	}
	return packed
}

// Unpack returns the addresses, without any that are malformed.
func (p PackedAddrs) Unpack() (addrs []Addr) {
	for len(p) > 0 && len(p) > int(p[0]) {
		var addr Addr
		end := 1 + int(p[0])
		if addr.UnmarshalBinary(p[1:end]) == nil && validAddr(addr) {
			addrs = append(addrs, addr)
		}
		p = p[end:]
	}
	return addrs
}
