package config

import "github.com/galloway-freight/fencetx/internal/security/certs"

// GetCertificateFiles returns the paths of the node's PEM files.
func (n *Node) GetCertificateFiles() certs.NodeFiles {
	return certs.NodeFiles{
		Files:                 certs.Files{CAFile: n.CAPath, CertificateFile: n.CertificatePath, KeyFile: n.KeyPath},
		ServerCertificateFile: n.ServerCertificatePath,
		ServerKeyFile:         n.ServerKeyPath,
	}
}

// LoadCertificates reads the node's PEM files, and checks that they belong to this node.
func (n *Node) LoadCertificates() (*certs.Reloader, error) {
	return certs.NewReloader(n.GetCertificateFiles(), certs.Identity{ClusterID: n.Cluster.ID, Role: certs.RoleNode, NodeID: n.ID})
}
