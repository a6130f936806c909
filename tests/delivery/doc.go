// Package delivery tests, with real processes and real users, what a pull leaves in a user's folder: who
// shares an inode, who can read it, and what becomes of earlier revisions.
package delivery
