package main

import (
	"strings"

	"github.com/spf13/pflag"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
)

const exportUsage = "admit the clients in `NETWORK[,OPTION...]`; repeatable; options: ro, no-root-squash, insecure, linux-sync (default loopback only)"

// exportFlag is a repeatable flag that checks each rule as it is set, so that an error names its line.
type exportFlag struct {
	texts []string
	rules export.Rules
}

var _ pflag.SliceValue = (*exportFlag)(nil)

func (f *exportFlag) register(flags *pflag.FlagSet) {
	flags.Var(f, "export", exportUsage)
}

func (f *exportFlag) Replace(texts []string) (err error) {
	f.texts = texts
	f.rules, err = export.ParseRules(texts)
	return err
}

func (f *exportFlag) Append(text string) error { return f.Replace(append(f.texts, text)) }
func (f *exportFlag) Set(text string) error    { return f.Append(text) }
func (f *exportFlag) GetSlice() []string       { return f.texts }
func (f *exportFlag) String() string           { return strings.Join(f.texts, " ") }
func (f *exportFlag) Type() string             { return "rule" }
