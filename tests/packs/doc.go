// Package packs tests releases of many small files with real processes.
package packs
