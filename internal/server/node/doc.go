// Package node creates a node's files, and wires its packages into a running process.
package node
