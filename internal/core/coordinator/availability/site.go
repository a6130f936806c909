package availability

// SiteSize returns how many members could come to want the file.
func (f *File) SiteSize() int { return f.tracker.Size() }
