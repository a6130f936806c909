package watch

// countUnread is FIONREAD.
const countUnread = 0x4004667f
