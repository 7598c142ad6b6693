package observe

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// screenshotVariable names the PNG file of saveScreenshot.
const screenshotVariable = "MIRRORFS_DASHBOARD_SCREENSHOT"

// hostileName would add an element, run a script and reverse the text if it were treated as markup.
const hostileName = "<img id=injected src=x onerror=\"document.title='injected'\">\u202e&amp;.bam"

var displayedName = strings.Replace(hostileName, "\u202e", `\u{202e}`, 1)

// browser is one tab of headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T, executable string) *browser {
	// A killed Chromium leaves its socket in TMPDIR. The path of t.TempDir is too long for a socket.
	temporaryDirectory, err := os.MkdirTemp("", "chromium")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(temporaryDirectory)) })
	// chromedp disables the sandbox only for root, as which Chromium does not start otherwise.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(executable), chromedp.DisableGPU,
		chromedp.WindowSize(1440, 1000), chromedp.WSURLReadTimeout(harness.Timeout), chromedp.Env("TMPDIR="+temporaryDirectory),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopAllocator)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	return &browser{t: t, ctx: ctx}
}

func (b *browser) evaluateScript(script string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+script+")"))
	require.NoError(b.t, err)
	return result
}

func (b *browser) waitForScript(script string) {
	b.t.Helper()
	harness.WaitUntil(b.t, script, func() bool { return b.evaluateScript("Boolean("+script+")") == "true" })
}

func (b *browser) waitForText(id, expected string) {
	b.t.Helper()
	harness.WaitUntil(b.t, fmt.Sprintf("element %q shows %q", id, expected), func() bool {
		return strings.Contains(b.evaluateScript(fmt.Sprintf("document.getElementById(%q)?.textContent", id)), expected)
	})
}

// openDashboard starts a dashboard and shows it. stop ends that dashboard before the test does.
func (b *browser) openDashboard(cluster *harness.Cluster) (stop func()) {
	output, stop := startStoppableCommand(b.t, cluster, "dashboard")
	var started struct{ URL string }
	require.NoError(b.t, output.Decode(&started))
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.Navigate("about:blank"), chromedp.Navigate(started.URL)))
	return stop
}

// saveScreenshot inserts suffix into the file name of screenshotVariable, if that is set.
func (b *browser) saveScreenshot(suffix string) {
	if path := os.Getenv(screenshotVariable); path != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(strings.TrimSuffix(path, ".png")+suffix+".png", image, 0o644))
	}
}
