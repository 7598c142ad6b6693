// Package observe tests metrics, the dashboard, quotas, maintenance mode and a
// rolling restart on clusters of real processes.
//
// A test that needs chromium or promtool is skipped without it, unless
// MIRRORFS_REQUIRE_MONITORING_TOOLS is set. MIRRORFS_DASHBOARD_SCREENSHOT names a
// PNG file for the dashboard test to write.
package observe
