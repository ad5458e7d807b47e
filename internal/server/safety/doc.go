// Package safety decides whether a cluster can spare nodes: for a stop, a drain, a removal or a replacement. It also
// has the conditions on copies, disks and zones that those decisions share with the health check.
//
// Every function depends only on its arguments, and returns the reason for a refusal as an error. A status
// needs its NodeHealth. A decision holds only for
// that status, so a caller that acts on it makes its update conditional on the status's StopVersion.
package safety
