// Package registry tests oci:// targets with real kettle processes, against the registry of the distribution project, with
// oras as the publisher.
package registry
