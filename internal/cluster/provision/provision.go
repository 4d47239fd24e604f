// Package provision writes the files of a deployment: the cluster's CA, its clients' tokens, and one
// self-contained directory for each node.
//
// Invariant: no function replaces an existing private key, certificate or token, other than a short-lived server
// certificate and a peer key without its certificate, and a directory never changes to a cluster that its nodes' data would refuse.
// An interrupted call can be repeated.
package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/durablefile"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/certs"
	"github.com/galloway-freight/fencetx/txerror"
)

// The names in a deployment's directory and in its nodes' directories.
const (
	clusterFileName     = "cluster.toml"
	clientsFileName     = "clients.toml"
	caFileName          = "ca.pem"
	caKeyFileName       = "ca-key.pem"
	keyFileName         = "key.pem"
	serverKeyFileName   = "server-key.pem"
	nodesDirectoryName  = "nodes"
	tokensDirectoryName = "tokens"

	directoryMode = 0o700
)

const (
	// In a cluster of more than maxClusterFileCopies nodes, their cluster files are hard links to one file. Copies
	// would grow with the square of the node count.
	maxClusterFileCopies = 128
	maxConcurrentUpdates = 32
)

// lockTimeout is far above the time for which a command locks a directory. The dev command locks its own until it ends.
const lockTimeout = 30 * time.Second

// Deployment describes the files that Initialize wrote.
type Deployment struct {
	ClusterID string `json:"cluster_id"`
	// IsNew is false if the directory already held the cluster.
	IsNew  bool   `json:"is_new"`
	CAFile string `json:"ca_file"`
	// HasNewCA reports that this call created the CA.
	HasNewCA bool `json:"has_new_ca"`
	// TokenFiles has the tokens that this call issued.
	TokenFiles []string `json:"token_files"`
	Nodes      []Node   `json:"nodes"`
	Groups     []Group  `json:"groups"`
}

// Node is one node of a Deployment.
type Node struct {
	Name      string `json:"name"`
	Site      string `json:"site"`
	URL       string `json:"url"`
	Directory string `json:"directory"`
	// HasNewKey reports that this call wrote a private key, with its certificate, to Directory.
	HasNewKey bool `json:"has_new_key"`
}

// readKeys returns the node's private keys. An unreadable file counts as empty, and writeNodeFiles reports it.
func (n Node) readKeys() string {
	nodeKey, _ := os.ReadFile(filepath.Join(n.Directory, keyFileName))
	serverKey, _ := os.ReadFile(filepath.Join(n.Directory, serverKeyFileName))
	return string(nodeKey) + string(serverKey)
}

// Group is the placement of one shard or coordinator. The first replica is its preferred leader.
type Group struct {
	Name     string   `json:"name"`
	Replicas []string `json:"replicas"`
}

// LoadTopology reads the topology file at path, for the deployment that directory holds or will hold.
func LoadTopology(path, directory string) (*config.Topology, error) {
	stored, _ := config.LoadCluster(filepath.Join(directory, clusterFileName)) // checkDirectory reports an invalid file.
	return config.LoadTopology(path, stored)
}

// Initialize writes the deployment of topology to directory. In a directory that already holds the same
// cluster, it rewrites the configuration files and issues only the certificates that are absent.
func Initialize(ctx context.Context, directory string, topology *config.Topology) (*Deployment, error) {
	if err := durablefile.CreateDirectory(directory, directoryMode); err != nil {
		return nil, err
	}
	unlock, err := lockDirectory(ctx, directory)
	if err != nil {
		return nil, err
	}
	defer unlock()
	isNew, err := checkDirectory(directory, &topology.Cluster)
	if err != nil {
		return nil, err
	}
	if err := checkClientsFile(directory, &topology.Cluster, true); err != nil {
		return nil, err
	}
	deployment := describeDeployment(directory, &topology.Cluster)
	deployment.IsNew = isNew
	if err := config.WriteFile(filepath.Join(directory, clusterFileName), &topology.Cluster); err != nil {
		return nil, err
	}
	deployment.HasNewCA = isAbsent(deployment.CAFile)
	authority, err := openAuthority(directory, topology.ID)
	if err != nil {
		return nil, err
	}
	previousKeys := container.ConvertSlice(deployment.Nodes, Node.readKeys)
	err = updateNodeDirectories(&topology.Cluster, func(id ident.NodeID) error { return writeNodeFiles(directory, topology, id, authority) })
	if err != nil {
		return nil, err
	}
	for index, node := range deployment.Nodes {
		deployment.Nodes[index].HasNewKey = node.readKeys() != previousKeys[index]
	}
	if topology.AuthenticateClients {
		deployment.TokenFiles, err = initializeClients(directory, &topology.Cluster)
	}
	return deployment, err
}

// CheckDeployment returns an error unless directory and topology both belong to the cluster with the given
// storage identity, and directory can issue a certificate.
func CheckDeployment(directory string, topology *config.Topology, identity string) error {
	stored, err := config.LoadCluster(filepath.Join(directory, clusterFileName))
	if err == nil {
		_, err = certs.LoadAuthority(filepath.Join(directory, caFileName), filepath.Join(directory, caKeyFileName))
	}
	if err != nil {
		return txerror.New(txerror.InvalidArgument, "directory %s holds no deployment: %v", directory, err)
	}
	if stored.GetStorageIdentity() != identity || topology.GetStorageIdentity() != identity {
		return txerror.New(txerror.InvalidArgument, "the running cluster is %q, but directory %s holds %q and the topology file describes %q",
			identity, directory, stored.GetStorageIdentity(), topology.GetStorageIdentity())
	}
	return checkClientsFile(directory, &topology.Cluster, false)
}

// CheckChanges fails if directory has a deployment of the cluster with identity, and a change that committed lacks. A
// forced recovery has lost that change, and the next one would reuse its version and the ID of its node.
func CheckChanges(directory, identity string, committed []topology.Change) error {
	path := filepath.Join(directory, clusterFileName)
	stored, _ := config.LoadCluster(path) // The command's other steps report a missing or invalid file.
	if stored == nil || stored.GetStorageIdentity() != identity {
		return nil
	}
	for index, change := range stored.Changes {
		switch {
		case index == len(committed):
			return txerror.New(txerror.InvalidArgument, "the node at --url lacks topology change %d of %s (%s); repeat the "+
				"command, and if a forced recovery has lost that change, first restart one node with this file", index+1, path, change)
		case change != committed[index]:
			return txerror.New(txerror.InvalidArgument, "topology change %d of %s (%s) was lost, and the cluster has another "+
				"(%s); delete it and the later changes from that file, and stop the nodes that they add",
				index+1, path, change, committed[index])
		}
	}
	return nil
}

// AddNode writes the directory of the node that one of topology.Changes adds, and returns its path. It
// issues no certificate for another node, whose directory the operator may have moved to its host.
func AddNode(ctx context.Context, directory string, topology *config.Topology, name string) (nodeDirectory string, err error) {
	unlock, err := lockDirectory(ctx, directory)
	if err != nil {
		return "", err
	}
	defer unlock()
	if _, err := checkDirectory(directory, &topology.Cluster); err != nil {
		return "", err
	}
	if err := checkClientsFile(directory, &topology.Cluster, false); err != nil {
		return "", err
	}
	node, err := topology.GetTopology().FindMember(name)
	if err != nil {
		return "", err
	}
	authority, err := openAuthority(directory, topology.ID)
	if err != nil {
		return "", err
	}
	nodeDirectory = getNodeDirectory(directory, name)
	if err := config.WriteFile(filepath.Join(directory, clusterFileName), &topology.Cluster); err != nil {
		return "", err
	}
	err = writeNodeFiles(directory, topology, node.ID, authority)
	if err == nil && topology.AuthenticateClients {
		_, err = initializeClients(directory, &topology.Cluster)
	}
	return nodeDirectory, err
}

// RecordChanges adds committed changes to the cluster file of directory, which must hold the cluster with the
// given storage identity.
func RecordChanges(ctx context.Context, directory, identity string, changes []topology.Change) error {
	unlock, err := lockDirectory(ctx, directory)
	if err != nil {
		return err
	}
	defer unlock()
	path := filepath.Join(directory, clusterFileName)
	cluster, err := config.LoadCluster(path)
	if err != nil {
		return err
	}
	if stored := cluster.GetStorageIdentity(); stored != identity {
		return txerror.New(txerror.InvalidArgument, "the running cluster is %q, but directory %s holds %q", identity, directory, stored)
	}
	cluster.Changes = changes
	if _, err := checkDirectory(directory, cluster); err != nil {
		return err
	}
	return config.WriteFile(path, cluster)
}

// lockDirectory excludes a concurrent command, whose change of the clients file could undo a revocation.
func lockDirectory(ctx context.Context, directory string) (unlock func(), err error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, txerror.New(txerror.InvalidArgument, "open the deployment's directory: %v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	if err := durablefile.AwaitLock(ctx, file); err != nil {
		return nil, errors.Join(fmt.Errorf("lock the deployment's directory: %w", err), file.Close())
	}
	return func() { _ = file.Close() }, nil
}

// checkDirectory accepts an empty directory, or one that holds a cluster with the same stored identity.
// It gives cluster the directory's topology changes if those are more.
func checkDirectory(directory string, cluster *config.Cluster) (isEmpty bool, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil || len(entries) == 0 {
		return true, err
	}
	stored, err := config.LoadCluster(filepath.Join(directory, clusterFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, txerror.New(txerror.InvalidArgument, "directory %s is not empty and has no %s; choose a new directory", directory, clusterFileName)
	case err == nil && stored.GetStorageIdentity() != cluster.GetStorageIdentity():
		return false, txerror.New(txerror.InvalidArgument, "directory %s holds the cluster %q, but the topology describes %q; "+
			"names, counts and replica placement cannot change in this file, so use the topology command, or choose a new directory for a new cluster",
			directory, stored.GetStorageIdentity(), cluster.GetStorageIdentity())
	case err != nil:
		return false, err
	}
	latest, err := stored.GetTopology().MergeChanges(cluster.Changes)
	if err != nil {
		return false, fmt.Errorf("directory %s: %w", directory, err)
	}
	cluster.Changes = latest.Changes
	recordPreviousAddresses(cluster, stored)
	return false, cluster.Validate()
}

// isAbsent is false if any of paths exists or cannot be checked.
func isAbsent(paths ...string) bool {
	for _, path := range paths {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return false
		}
	}
	return true
}

func openAuthority(directory, clusterID string) (*certs.Authority, error) {
	certificateFile, keyFile := filepath.Join(directory, caFileName), filepath.Join(directory, caKeyFileName)
	if !isAbsent(certificateFile, keyFile, filepath.Join(directory, nodesDirectoryName)) {
		return certs.LoadAuthority(certificateFile, keyFile)
	}
	authority, err := certs.NewAuthority(clusterID)
	if err != nil {
		return nil, err
	}
	return authority, authority.WriteFiles(certificateFile, keyFile)
}

// updateNodeDirectories calls update for several members at once, because each file takes two syncs. It returns the
// error of the first member that has one.
func updateNodeDirectories(cluster *config.Cluster, update func(ident.NodeID) error) error {
	members := cluster.GetTopology().ListMembers()
	updateErrors := make([]error, len(members))
	var updates errgroup.Group
	updates.SetLimit(maxConcurrentUpdates)
	for index, member := range members {
		updates.Go(func() error {
			updateErrors[index] = update(member.ID)
			return nil
		})
	}
	_ = updates.Wait() // The functions report through updateErrors.
	return cmp.Or(updateErrors...)
}

// writeNodeFiles requires that the cluster file of deploymentDirectory is that of topology.
func writeNodeFiles(deploymentDirectory string, topology *config.Topology, id ident.NodeID, authority *certs.Authority) error {
	member := topology.GetMember(id)
	directory := getNodeDirectory(deploymentDirectory, member.Name)
	node := topology.NewNode(member)
	node.ClusterPath, node.CAPath, node.CertificatePath, node.KeyPath = clusterFileName, caFileName, "certificate.pem", keyFileName
	err := ensureNodeCertificate(authority, id, certs.Files{
		CAFile:          filepath.Join(directory, node.CAPath),
		CertificateFile: filepath.Join(directory, node.CertificatePath),
		KeyFile:         filepath.Join(directory, node.KeyPath),
	})
	if err == nil && topology.AuthenticateClients {
		node.ServerCertificatePath, node.ServerKeyPath, node.ClientsPath = "server.pem", serverKeyFileName, clientsFileName
		err = ensureServerCertificate(authority, member, topology,
			filepath.Join(directory, node.ServerCertificatePath), filepath.Join(directory, node.ServerKeyPath))
	}
	if err != nil {
		return err
	}
	if clusterPath := filepath.Join(directory, clusterFileName); len(topology.GetTopology().Nodes) <= maxClusterFileCopies {
		err = config.WriteFile(clusterPath, &topology.Cluster)
	} else {
		err = durablefile.ReplaceWithLink(filepath.Join(deploymentDirectory, clusterFileName), clusterPath)
	}
	return errors.Join(err, config.WriteFile(filepath.Join(directory, "node.toml"), &node))
}

func ensureNodeCertificate(authority *certs.Authority, id ident.NodeID, files certs.Files) error {
	if !isAbsent(files.CertificateFile) {
		_, err := certs.LoadCredentials(files)
		return addReissueHint(err, files.CertificateFile, files.KeyFile)
	}
	credentials, err := authority.IssueNode(id)
	if err != nil {
		return err
	}
	return credentials.WriteFiles(files)
}

func ensureServerCertificate(authority *certs.Authority, member config.Member, topology *config.Topology, certificateFile, keyFile string) error {
	host, _, err := net.SplitHostPort(member.ClientAddress)
	if err != nil {
		return err
	}
	hosts, validity := append([]string{host}, topology.ServerNames...), topology.ServerCertificateValidity.Duration
	// A server key without a certificate may be the operator's own, and wait for another CA.
	if isAbsent(certificateFile, keyFile) || validity != 0 && authority.HasIssued(certificateFile) {
		return authority.WriteServerFiles(hosts, validity, certificateFile, keyFile)
	}
	return addReissueHint(certs.VerifyServerFiles(hosts, certificateFile, keyFile), certificateFile, keyFile)
}

func addReissueHint(err error, certificateFile, keyFile string) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; to issue a new certificate, delete %s and %s and repeat the command", err, certificateFile, keyFile)
}

func getNodeDirectory(directory, name string) string {
	return filepath.Join(directory, nodesDirectoryName, name)
}

func describeDeployment(directory string, cluster *config.Cluster) *Deployment {
	layout := cluster.GetTopology()
	deployment := &Deployment{ClusterID: cluster.ID, CAFile: filepath.Join(directory, caFileName)}
	for _, node := range layout.ListMembers() {
		deployment.Nodes = append(deployment.Nodes, Node{Name: node.Name, Site: layout.Sites[node.Site].Name,
			URL: cluster.GetMember(node.ID).GetClientURL(), Directory: getNodeDirectory(directory, node.Name)})
	}
	for _, group := range layout.Groups {
		placement := Group{Name: group.Name}
		for _, id := range group.Replicas {
			placement.Replicas = append(placement.Replicas, layout.GetNode(id).Name)
		}
		deployment.Groups = append(deployment.Groups, placement)
	}
	return deployment
}
