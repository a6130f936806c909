// Package docs checks that the project's documents point only at things that exist.
package docs
