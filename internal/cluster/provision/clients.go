package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/durablefile"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/security/certs"
	"github.com/galloway-freight/fencetx/txerror"
)

// initializeClients issues one token for each right, unless the deployment already has a clients file.
func initializeClients(directory string, cluster *config.Cluster) (tokenFiles []string, err error) {
	list, err := auth.LoadClientList(filepath.Join(directory, clientsFileName))
	if errors.Is(err, fs.ErrNotExist) {
		list = &auth.ClientList{}
		for _, right := range []auth.Right{auth.RightApplication, auth.RightOperator} {
			tokenFile, err := writeToken(directory, list, auth.Client{Name: string(right), Rights: []auth.Right{right}})
			if err != nil {
				return nil, err
			}
			tokenFiles = append(tokenFiles, tokenFile)
		}
	} else if err != nil {
		return nil, err
	}
	return tokenFiles, writeClientList(directory, cluster, list)
}

// checkClientsFile refuses a deployment that has issued tokens and lacks their list, because a new list would lock
// their clients out. mayBeNew allows one without a trace of a token.
func checkClientsFile(directory string, cluster *config.Cluster, mayBeNew bool) error {
	path := filepath.Join(directory, clientsFileName)
	traces := []string{filepath.Join(directory, tokensDirectoryName)}
	for _, node := range cluster.GetTopology().ListMembers() {
		traces = append(traces, filepath.Join(getNodeDirectory(directory, node.Name), clientsFileName))
	}
	if !cluster.AuthenticateClients || !isAbsent(path) || mayBeNew && isAbsent(traces...) {
		return nil
	}
	return txerror.New(txerror.InvalidArgument,
		"%s is absent; copy it back from a node and repeat the command. To replace all tokens instead, delete %s and every %s, and run init",
		path, traces[0], filepath.Join(directory, nodesDirectoryName, "*", clientsFileName))
}

func getTokenFile(directory, name string) string {
	return filepath.Join(directory, tokensDirectoryName, name+".token")
}

func writeToken(directory string, list *auth.ClientList, client auth.Client) (tokenFile string, err error) {
	token, err := list.IssueToken(client)
	if err != nil {
		return "", txerror.New(txerror.InvalidArgument, "%v", err)
	}
	tokenFile = getTokenFile(directory, client.Name)
	return tokenFile, certs.WriteSecret(tokenFile, []byte(token+"\n"))
}

// writeClientList writes the deployment's own copy last, so that a repeat of an interrupted change still applies.
func writeClientList(directory string, cluster *config.Cluster, list *auth.ClientList) error {
	err := updateNodeDirectories(cluster, func(id ident.NodeID) error {
		err := config.WriteFile(filepath.Join(getNodeDirectory(directory, cluster.GetMember(id).Name), clientsFileName), list)
		if errors.Is(err, fs.ErrNotExist) {
			// The operator has moved the node's directory to its host.
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	return config.WriteFile(filepath.Join(directory, clientsFileName), list)
}

// ListClients returns the clients of the deployment in directory.
func ListClients(directory string) (*auth.ClientList, error) {
	list, err := auth.LoadClientList(filepath.Join(directory, clientsFileName))
	if err != nil {
		return nil, txerror.New(txerror.InvalidArgument, "directory %s holds no deployment that authenticates clients: %v", directory, err)
	}
	return list, nil
}

func updateClients(ctx context.Context, directory string, update func(*auth.ClientList) error) error {
	unlock, err := lockDirectory(ctx, directory)
	if err != nil {
		return err
	}
	defer unlock()
	list, err := ListClients(directory)
	if err != nil {
		return err
	}
	cluster, err := config.LoadCluster(filepath.Join(directory, clusterFileName))
	if err != nil {
		return err
	}
	if err := update(list); err != nil {
		return err
	}
	return writeClientList(directory, cluster, list)
}

// ListClusterClients is ListClients, and fails unless directory has the deployment of the cluster clusterID.
func ListClusterClients(directory, clusterID string) (*auth.ClientList, error) {
	cluster, err := config.LoadCluster(filepath.Join(directory, clusterFileName))
	if err != nil {
		return nil, err
	} else if cluster.ID != clusterID {
		return nil, fmt.Errorf("%s has the deployment of cluster %q, expected %q", directory, cluster.ID, clusterID)
	}
	return ListClients(directory)
}

// IssueToken adds a client to the deployment in directory, and returns the file with its token.
func IssueToken(ctx context.Context, directory string, client auth.Client) (tokenFile string, err error) {
	err = updateClients(ctx, directory, func(list *auth.ClientList) error {
		tokenFile, err = writeToken(directory, list, client)
		return err
	})
	return tokenFile, err
}

// RevokeToken removes a client and its token file from the deployment in directory.
func RevokeToken(ctx context.Context, directory, name string) error {
	return updateClients(ctx, directory, func(list *auth.ClientList) error {
		if err := list.RemoveClient(name); err != nil {
			return txerror.New(txerror.InvalidArgument, "%v", err)
		}
		return durablefile.Remove(getTokenFile(directory, name))
	})
}
