package client

import (
	"encoding/json"
	"fmt"
	"os"
)

// ClusterFile is the content of the cluster.json that "shiftkv dev" writes.
type ClusterFile struct {
	ClusterID string `json:"cluster_id"`
	// Token has every role.
	Token string        `json:"token"`
	Nodes []ClusterNode `json:"nodes"`
}

// ClusterNode describes one process of a local cluster.
type ClusterNode struct {
	ID       int    `json:"id"`
	URL      string `json:"url"`
	AdminURL string `json:"admin_url"`
	// Ports lists every TCP and UDP port that the node listens on.
	Ports   []int  `json:"ports"`
	PID     int    `json:"pid"`
	DataDir string `json:"data_dir"`
	// Command starts the node again.
	Command []string `json:"command"`
}

// LoadClusterFile reads a cluster.json that has at least one node.
func LoadClusterFile(path string) (ClusterFile, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return ClusterFile{}, fmt.Errorf("read cluster file: %w", err)
	}
	var file ClusterFile
	if err := json.Unmarshal(content, &file); err != nil {
		return ClusterFile{}, fmt.Errorf("parse cluster file %q: %w", path, err)
	}
	if len(file.Nodes) == 0 {
		return ClusterFile{}, fmt.Errorf("cluster file %q has no nodes", path)
	}
	return file, nil
}

// GetEndpoints returns the public URL of every node.
func (file ClusterFile) GetEndpoints() []string {
	endpoints := make([]string, len(file.Nodes))
	for index, node := range file.Nodes {
		endpoints[index] = node.URL
	}
	return endpoints
}
