package operator

import (
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

func TestEveryChangingCallIsAudited(t *testing.T) {
	// These calls only read, or come from a server.
	exemptPattern := regexp.MustCompile(`^((Get|List|Find|Has|Read|Explain|Diff)[A-Z].*|WriteBackup|Announce|ConfirmWrites|ExecuteIndirectCall|ReportMemberDisk)$`)
	source, err := os.ReadFile("audit_commands.go")
	require.NoError(t, err)
	for method := range reflect.TypeFor[admin.Backend]().Methods() {
		isAudited := strings.Contains(string(source), "func (a AuditedBackend) "+method.Name+"(")
		require.NotEqual(t, exemptPattern.MatchString(method.Name), isAudited, method.Name)
	}
}
