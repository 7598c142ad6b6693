package export

import (
	"fmt"
	"net/netip"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits of the rules.
const (
	MaxRuleCount = 4096
	// MaxRuleLength is in bytes.
	MaxRuleLength = 4096
)

// ParseRules parses rules of the form NETWORK[,OPTION...].
func ParseRules(texts []string) (Rules, error) {
	if len(texts) > MaxRuleCount {
		return nil, fmt.Errorf("%d export rules, expected at most %d", len(texts), MaxRuleCount)
	}
	var rules Rules
	hasRuleByNetwork := map[netip.Prefix]bool{}
	for _, text := range texts {
		rule, err := ParseRule(text)
		if err != nil {
			return nil, err
		}
		if hasRuleByNetwork[rule.Network] {
			return nil, fmt.Errorf("export rule %q: network %s already has a rule", text, rule.Network)
		}
		hasRuleByNetwork[rule.Network] = true
		rules = append(rules, rule)
	}
	return rules, nil
}

// ParseRule is the inverse of Rule.String.
func ParseRule(text string) (rule Rule, err error) {
	if len(text) > MaxRuleLength {
		return Rule{}, fmt.Errorf("export rule %.40q has %d bytes, expected at most %d", text, len(text), MaxRuleLength)
	}
	fields := strings.Split(text, ",")
	if rule.Network, err = parseNetwork(strings.TrimSpace(fields[0])); err == nil {
		err = rule.parseOptions(fields[1:])
	}
	if length := len(rule.String()); err == nil && length > MaxRuleLength {
		err = fmt.Errorf("its canonical form has %d bytes, expected at most %d", length, MaxRuleLength)
	}
	if err != nil {
		return Rule{}, fmt.Errorf("export rule %q: %w", text, err)
	}
	return rule, nil
}

// booleanOption is an option that sets one field of a Rule.
type booleanOption struct {
	name  string
	isSet *bool
}

func (r *Rule) listBooleanOptions() []booleanOption {
	return []booleanOption{{"ro", &r.IsReadOnly}, {"no-root-squash", &r.TrustsRoot}, {"insecure", &r.IsInsecure}, {"linux-sync", &r.DeclaresLinuxSync}, {"tls", &r.RequiresTLS}}
}

func (r *Rule) parseOptions(texts []string) error {
	var isReadWrite bool
	var paths []string
	options := append(r.listBooleanOptions(), booleanOption{"rw", &isReadWrite})
	for _, text := range texts {
		text = strings.TrimSpace(text)
		if directory, isPath := strings.CutPrefix(text, "path="); isPath {
			paths = append(paths, directory)
			continue
		}
		// The underscores are the spelling of exports(5).
		index := slices.IndexFunc(options, func(option booleanOption) bool { return option.name == strings.ReplaceAll(text, "_", "-") })
		if index < 0 {
			return fmt.Errorf("option %q, expected rw, ro, no-root-squash, insecure, linux-sync, tls or path=/DIRECTORY", text)
		}
		*options[index].isSet = true
	}
	switch {
	case isReadWrite && r.IsReadOnly:
		return fmt.Errorf("options ro and rw both apply to %s, expected one", r.Network)
	case len(paths) > 1:
		return fmt.Errorf("%d paths, expected at most one", len(paths))
	case len(paths) == 1:
		return r.setPath(paths[0])
	}
	return nil
}

func (r *Rule) setPath(directory string) error {
	switch {
	case !path.IsAbs(directory) || slices.Contains(strings.Split(directory, "/"), ".."):
		return fmt.Errorf("path %q, expected an absolute path without \"..\"", directory)
	case !utf8.ValidString(directory) || strings.ContainsFunc(directory, unicode.IsControl):
		return fmt.Errorf("path %q, expected UTF-8 without control characters", directory)
	}
	r.Path = strings.TrimSuffix(path.Clean(directory), "/")
	// The text of such a rule would name another directory when it is parsed again.
	if r.Path != strings.TrimSpace(r.Path) {
		return fmt.Errorf("path %q, expected no white space at the end of its last name", directory)
	}
	return nil
}

func parseNetwork(text string) (netip.Prefix, error) {
	// netip would take the rest of the text for the zone, and then drop it.
	if strings.Contains(text, "%") {
		return netip.Prefix{}, fmt.Errorf("network %q has a zone, expected an address without %%", text)
	}
	network, err := netip.ParsePrefix(text)
	if address, addressErr := netip.ParseAddr(text); addressErr == nil {
		network, err = netip.PrefixFrom(address, address.BitLen()), nil
	}
	switch {
	case err != nil || network.Addr().Is4In6():
		return netip.Prefix{}, fmt.Errorf("network %q, expected an address such as 192.0.2.7 or a network such as 192.0.2.0/24", text)
	case network != network.Masked():
		return netip.Prefix{}, fmt.Errorf("network %s has host bits, expected %s or %s", network, network.Masked(), network.Addr())
	}
	return network, nil
}

// String returns the canonical form of the rule.
func (r Rule) String() string {
	fields := []string{r.Network.String()}
	if r.Network.IsSingleIP() {
		fields[0] = r.Network.Addr().String()
	}
	for _, option := range r.listBooleanOptions() {
		if *option.isSet {
			fields = append(fields, option.name)
		}
	}
	if r.Path != "" {
		fields = append(fields, "path="+r.Path)
	}
	return strings.Join(fields, ",")
}
