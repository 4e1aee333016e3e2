"""It lies here because the process that reports on the workers loads none from below."""


def pytest_terminal_summary(terminalreporter):
    """Gives each failure's time as scripts/stalls reads it, and its assertion."""
    for report in terminalreporter.getreports("failed") + terminalreporter.getreports("error"):
        times = f"[from {getattr(report, 'start', 0):.0f} to {getattr(report, 'stop', 0):.0f}]"
        terminalreporter.line(f"FAILURE {report.nodeid} {times}")
        lines = report.longreprtext.splitlines()
        marked = [line for line in lines if line.startswith((">", "E "))]
        for line in marked[:5] or lines[-2:]:
            terminalreporter.line(f"FAILURE   {line}")
