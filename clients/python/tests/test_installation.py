import shutil
import sys
from pathlib import Path

import pytest
from conftest import ROOT, run_command

SCRIPT = """
import sys, bordermine
print(bordermine.__file__)
print(bordermine.Client.from_cluster_file(sys.argv[1]).run_query(min_support=0.5).is_exact)
"""


@pytest.mark.parametrize("method", ["wheel", "git"])
def test_installed_package_runs_query(method: str, tmp_path: Path, cluster_directory: Path) -> None:
    repository = tmp_path / "repository"
    project = shutil.copytree(
        ROOT / "clients/python",
        repository / "clients/python",
        ignore=shutil.ignore_patterns("*cache*"),
    )
    if method == "wheel":
        run_command(sys.executable, "-m", "build", "--no-isolation", "--outdir", tmp_path, project)
        requirement = str(next(tmp_path.glob("*.whl")))
    else:
        identity = ["-c", "user.name=test", "-c", "user.email=test@example.com"]
        for arguments in (["init", "-q"], ["add", "."], ["commit", "-qm", "Add the client"]):
            run_command("git", *identity, *arguments, cwd=repository)
        requirement = f"git+{repository.as_uri()}#subdirectory=clients/python"
    target = tmp_path / "packages"
    offline = ["--no-index", "--no-deps", "--no-build-isolation"]
    run_command(sys.executable, "-m", "pip", "install", *offline, "--target", target, requirement)

    output = run_command(sys.executable, "-c", SCRIPT, cluster_directory, cwd=target)
    assert output.splitlines() == [str(target / "bordermine/__init__.py"), "True"]
    assert (target / "bordermine/py.typed").exists()
    license_file = next(target.glob("bordermine-*.dist-info/licenses/LICENSE"))
    assert license_file.read_text() == (ROOT / "LICENSE").read_text()
