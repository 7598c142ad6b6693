package mutation

const (
	tlsRoutesTest     = "TestTLSRuleAndRevocationApplyOnEveryRoute"
	tlsRevocationTest = "TestHostRevocationEndsAccessAtTheDataServers"
	tlsRotationTest   = "TestCertificateRotationCausesNoErrorAndNoRepair"
	tlsKeyTest        = "TestHostCertificatesFollowARotationOfTheClusterKey"
)

func newTLSMutation(name string, change patch, testPackage, testName, expectedMessage string) mutation {
	return mutation{name: "TLS: " + name, patches: []patch{change}, testPackage: testPackage, testName: testName, expectedMessage: expectedMessage}
}

var tlsMutations = []mutation{
	newTLSMutation("admit clear text", patch{"internal/auth/export/export.go", "rule.RequiresTLS && !client.IsEncrypted", "false"},
		"./test/deployment", tlsRoutesTest, "no export rule admits"),
	newTLSMutation("accept any certificate", patch{"internal/auth/hostcert/server.go", "tls.RequireAndVerifyClientCert", "tls.RequireAnyClientCert"},
		"./internal/protocol/rpc", "TestHandshakeRequiresTheClusterOnBothSides", "An error is expected"),
	newTLSMutation("admit a revoked certificate", patch{"internal/mds/exporttable/certificate.go", "case stored.IsRevoked:", "case stored.IsRevoked && false:"},
		"./test/deployment", tlsRoutesTest, "connection closed"),
	newTLSMutation("keep a retired authority", patch{"internal/mds/host_tls.go", "encrypted.CheckPeer = peer.CheckIssuer", ""},
		"./test/deployment", tlsKeyTest, "connection closed"),
	newTLSMutation("bind no filehandle", patch{"internal/mds/layout/grant.go", "holder.GetHostID()", "0"},
		"./test/scenarios", "TestDataServerRequiresTheCertificateOfTheLayoutHolder", "NFS3ERR_STALE"),
	newTLSMutation("treat Linux as direct", patch{"internal/auth/export/export.go", "access.DeclaresLinuxSync && !client.IsEncrypted", "rule.DeclaresLinuxSync"},
		"./test/scenarios", "TestLinuxHostWithTLSGetsNoLayout", "should have 1 item"),
	newTLSMutation("give Linux a layout", patch{"internal/mds/nfsserver/layout_operations.go", "c.wouldBypassTLS()", "false"},
		"./test/scenarios", "TestLinuxHostWithTLSGetsNoLayout", "NFS4ERR_LAYOUTUNAVAILABLE"),
	newTLSMutation("forget a revocation at a restart", patch{"internal/mds/service.go", "s.exports.RevokeRefusedClients(s.operator.backend.NewRevoker())", ""},
		"./test/scenarios", tlsRevocationTest, "refuses both filehandles"),
	newTLSMutation("ignore a replaced certificate", patch{"internal/mds/session/certificate.go", "c.certificate.Swap(uint64(serial))", "c.certificate.Load()"},
		"./test/scenarios", tlsRotationTest, "locks of 0 clients"),
}
