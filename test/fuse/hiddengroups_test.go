package fuse_test

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestCallerOutsideThePIDNamespaceKeepsItsGroups(t *testing.T) {
	prefix := []string{"unshare", "--pid", "--fork", "--kill-child"}
	if exec.Command(prefix[0], append(prefix[1:], "true")...).Run() != nil {
		t.Skip("a PID namespace needs root")
	}
	const projectGID, otherGID = 5000, 5001
	cluster := startCluster(t, clustertest.Options{})
	root := openFile(t, startMount(t, cluster, prefix), os.O_RDONLY)
	defer root.Close()
	project := cluster.getPath(0, "project")
	require.NoError(t, errors.Join(os.Mkdir(project, 0), os.Chown(project, 0, projectGID), os.Chmod(project, os.ModeSetgid|0o770)))
	writeFile(t, project+"/input", "samples")
	require.NoError(t, os.Chmod(project+"/input", 0o660))
	writeFile(t, cluster.getPath(0, "named"), "samples")
	files := cluster.NewClient(client.Options{})
	named, err := files.Resolve(t.Context(), "named")
	require.NoError(t, err)
	_, err = files.SetAttributes(t.Context(), named.Handle, client.AttributeUpdate{AccessACL: &acl.ACL{
		{Tag: acl.Owner}, {Tag: acl.OwningGroup}, {Tag: acl.NamedGroup, ID: otherGID, Permissions: acl.Read}, {Tag: acl.Mask, Permissions: acl.Read}, {Tag: acl.Other},
	}})
	require.NoError(t, err)
	runAsUser := func(script string, groups ...uint32) (string, error) {
		// The user cannot search the ancestors of the mount point.
		command := exec.Command("sh", "-ec", `m=/proc/self/fd/3; `+script)
		command.ExtraFiles = []*os.File{root}
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1234, Gid: 1234, Groups: groups}}
		output, err := command.CombinedOutput()
		return string(output), err
	}
	for _, script := range []string{
		"cat $m/project/input", "cat $m/named", "ls $m/project", "echo more >>$m/project/input", "cp $m/project/input $m/project/output",
		"mv $m/project/output $m/output", "chgrp 5001 $m/output", "chmod 2755 $m/output; test -g $m/output",
	} {
		output, err := runAsUser(script)
		require.Error(t, err, "%s without the groups: %s", script, output)
		output, err = runAsUser(script, projectGID, otherGID)
		require.NoError(t, err, "%s: %s", script, output)
	}
	_, err = runAsUser("cat $m/project/input")
	require.Error(t, err, "no cache may keep the rights of a member")
}
