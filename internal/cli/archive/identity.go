package archive

// ReadID returns the random ID of the archive in directory, which its copies share.
func ReadID(directory string) (string, error) {
	loaded, err := loadManifest(directory)
	return loaded.ID, err
}
