package integration

import "testing"

func TestRestoreAndUndoNeedSignatureOfTrustedKey(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.applyWrites(cluster.client, "site/key=value")
	// The default key exists, and has signed neither.
	cluster.requireRun(0, "Saved", "backup", "create", cluster.getPath("other"))
	keyPath, filePath, directory := cluster.getPath("keys/backup.key"), cluster.getPath("backup"), cluster.getPath("archive")
	cluster.requireRun(0, "Saved", "backup", "create", filePath, "--signing-key", keyPath)
	cluster.startCommand("backup", "follow", directory, "--signing-key", keyPath)
	since := cluster.waitForArchive()
	thief := cluster.createArchivedToken("thief", "--role", "write")
	for _, arguments := range [][]string{
		{"backup", "verify", filePath}, {"backup", "verify", directory},
		{"backup", "restore", filePath, "--prefix", "site/", "--overwrite"}, {"backup", "restore", directory, "--prefix", "site/", "--overwrite"},
		{"backup", "undo", directory, "--token-id", thief.id, "--since", since, "--dry-run"},
	} {
		cluster.requireRun(1, "signature does not match", arguments...)
		cluster.requireRun(1, "signature cannot be checked", append(arguments, "--verification-key", filePath)...)
		cluster.requireRun(0, "", append(arguments, "--verification-key", keyPath+".pub")...)
		cluster.requireRun(0, "", append(arguments, "--skip-signature-check")...)
	}
}
