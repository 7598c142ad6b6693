package fusefs

import (
	"os"
	"strconv"
	"strings"
	"syscall"
)

// isBeingKilled reports whether a fatal signal is ending a thread. The kernel usually turns
// one into a pending SIGKILL, and interrupts the request. A thread that has begun to
// exit accepts no more signals, not even SIGKILL, so its exit status decides.
func isBeingKilled(threadID uint32, interrupted <-chan struct{}) bool {
	status := readThreadStatus(threadID)
	select {
	case <-interrupted:
		if status.hasKillSignal("SigPnd") {
			return true
		}
	default:
	}
	if status.hasKillSignal("ShdPnd") {
		return true
	}
	if exitStatus, isExiting := parseExitStatus(readThreadFile(threadID, "stat")); isExiting {
		return exitStatus.Signaled()
	}
	return status.hasUnhandledSignal()
}

// IsBeingKilled needs no interrupt, because an exiting thread sends no change.
func (*fileSystem) IsBeingKilled(threadID uint32) bool {
	status := readThreadStatus(threadID)
	return status.hasKillSignal("SigPnd") || status.hasUnhandledSignal()
}

// parseExitStatus takes the content of /proc/ID/stat. The flag PF_SIGNALED would not
// do, because a normal exit ends the other threads of the process with a signal.
func parseExitStatus(stat string) (status syscall.WaitStatus, isExiting bool) {
	const (
		flagsIndex      = 6
		exitStatusIndex = 49
		exitingFlag     = 0x4 // PF_EXITING
	)
	fields := splitThreadStat(stat)
	if len(fields) <= exitStatusIndex {
		return 0, false
	}
	// A field that is not a number counts as 0.
	flags, _ := strconv.ParseUint(fields[flagsIndex], 10, 32)
	exitStatus, _ := strconv.ParseUint(fields[exitStatusIndex], 10, 32)
	return syscall.WaitStatus(exitStatus), flags&exitingFlag != 0
}

// splitThreadStat returns the fields of /proc/ID/stat after the command name, which can contain spaces.
func splitThreadStat(stat string) []string {
	return strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:])
}

// readThreadFile returns "" for a kernel request, and for a thread that has
// exited or is outside this PID namespace.
func readThreadFile(threadID uint32, name string) string {
	if !hasOwnProc() {
		return ""
	}
	content, _ := os.ReadFile("/proc/" + strconv.FormatUint(uint64(threadID), 10) + "/" + name)
	return string(content)
}

// threadStatus is the content of /proc/ID/status.
type threadStatus string

func readThreadStatus(threadID uint32) threadStatus {
	return threadStatus(readThreadFile(threadID, "status"))
}

func (s threadStatus) getField(name string) string {
	_, rest, _ := strings.Cut(string(s), "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

// getSignals returns 0 for a missing field.
func (s threadStatus) getSignals(fieldName string) uint64 {
	mask, _ := strconv.ParseUint(s.getField(fieldName), 16, 64)
	return mask
}

func encodeSignals(signals ...syscall.Signal) (mask uint64) {
	for _, signal := range signals {
		mask |= 1 << (signal - 1)
	}
	return mask
}

func (s threadStatus) hasKillSignal(fieldName string) bool {
	return s.getSignals(fieldName)&encodeSignals(syscall.SIGKILL) != 0
}

// hasUnhandledSignal reports whether another signal than SIGKILL will end the thread when its call returns. complete_signal
// adds no SIGKILL for one that dumps core, or that follows a handled one. A tracer can suppress it, and the
// kernel discards it for process 1 of a PID namespace.
func (s threadStatus) hasUnhandledSignal() bool {
	excluded := s.getSignals("SigBlk") | s.getSignals("SigIgn") | s.getSignals("SigCgt") | encodeSignals(syscall.SIGKILL,
		syscall.SIGCHLD, syscall.SIGCONT, syscall.SIGURG, syscall.SIGWINCH, syscall.SIGSTOP, syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU)
	return (s.getSignals("SigPnd")|s.getSignals("ShdPnd"))&^excluded != 0 && s.getField("TracerPid") == "0" &&
		!strings.HasSuffix("\t"+s.getField("NStgid"), "\t1")
}

func (s threadStatus) getGroups() (groups []uint32) {
	for field := range strings.FieldsSeq(s.getField("Groups")) {
		if group, err := strconv.ParseUint(field, 10, 32); err == nil {
			groups = append(groups, uint32(group))
		}
	}
	return groups
}
