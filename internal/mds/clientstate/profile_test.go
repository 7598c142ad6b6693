package clientstate

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSelectProfile(t *testing.T) {
	for _, test := range []struct {
		ownerID, implementationName string
		expected                    Profile
	}{
		{"mount0", "", NativeProfile},
		{"host", "FreeBSD 14.1", StandardProfile},
		{"Linux NFSv4.2 host", "", LinuxProfile},
		{"Linux NFSv4.1 host", "Linux 5.15.0 #1 SMP x86_64", LinuxProfile},
		{"Linux NFSv4.2 host", "Linux 6.1.0 #1 SMP x86_64", linux6Profile},
		{"Linux NFSv4.2 host", "Linux 10.0.0 #1 SMP x86_64", linux6Profile},
	} {
		assert.Equal(t, test.expected, SelectProfile(test.ownerID, test.implementationName), "%+v", test)
	}
}
