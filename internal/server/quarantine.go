package server

import (
	"encoding/json"
	"net/http"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/security/certs"
	"github.com/galloway-freight/fencetx/internal/server/crash"
	"github.com/galloway-freight/fencetx/internal/server/quarantine"
	"github.com/galloway-freight/fencetx/internal/virtualtime"
)

const crashReportPattern = "POST " + quarantine.Path

// A monitor runs the node's executable, and must not reach the main function of the application.
func init() {
	quarantine.RunIfMonitor(func(settings quarantine.MonitorSettings) (*http.Client, error) {
		certificates, err := certs.NewReloader(settings.CertificateFiles, settings.Identity)
		if err != nil {
			return nil, err
		}
		return newPeerClient(newPeerTLSConfig(certificates)), nil
	})
}

// openQuarantine requires the data directory. It wraps procedures, and the indexes of policy.
func (s *Server) openQuarantine(procedures map[string]activity.Procedure, policy *nodeapi.Policy) {
	var err error
	if s.crashes, err = quarantine.OpenList(s.config.DataDirectory); err != nil {
		s.logger.Error("cannot read the list of procedures that have crashed nodes", "error", err)
	}
	// A test in virtual time cannot wait for another process.
	if virtualtime.IsActive() || !quarantine.CanMonitor() {
		return
	}
	for name, procedure := range procedures {
		procedures[name] = s.crashes.WrapProcedure(name, procedure)
	}
	policy.Indexes = container.ConvertSlice(policy.Indexes, s.crashes.WrapIndex)
	stopWatching := quarantine.WatchNode(s.logger, s.getMonitorSettings)
	s.closers = append(s.closers, func() error {
		stopWatching()
		return nil
	})
	if crash.IsAllowed() {
		s.startTask(quarantine.WatchMemory)
	}
}

func (s *Server) getMonitorSettings() quarantine.MonitorSettings {
	settings := quarantine.MonitorSettings{Node: s.config.Name, DataDirectory: s.config.DataDirectory,
		CertificateFiles: s.config.GetCertificateFiles(), Identity: certs.Identity{ClusterID: s.config.Cluster.ID, Role: certs.RoleNode, NodeID: s.config.ID}}
	cluster := s.config.Live.GetCluster()
	for _, node := range cluster.GetTopology().Nodes {
		if node.ID != s.config.ID && !node.IsRemoved {
			settings.PeerURLs = append(settings.PeerURLs, cluster.GetMember(node.ID).GetClientURL())
		}
	}
	return settings
}

// serveCrashReport takes the report of another node's monitor.
func (s *Server) serveCrashReport(writer http.ResponseWriter, request *http.Request) {
	var report quarantine.Report
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxHeaderBytes)).Decode(&report); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	s.logger.Error("a procedure has crashed another node", "procedure", report.Procedure, "crashed_node", report.Node)
	if err := s.crashes.AddReport(report); err != nil {
		s.logger.Error("cannot write the list of procedures that have crashed nodes", "error", err)
	}
}
