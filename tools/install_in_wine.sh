#!/usr/bin/env bash
# Makes a Wine prefix in build-windows/wine, with Windows's Python and the wheel from dist/windows in C:\venv.
set -euo pipefail
cd "$(dirname "$0")/.."
export WINEPREFIX=$PWD/build-windows/wine WINEDEBUG=-all WINEDLLOVERRIDES="mscoree,mshtml,winedbg.exe=;ucrtbase=n,b" LC_ALL=C.UTF-8
unset DISPLAY WAYLAND_DISPLAY
drive=$WINEPREFIX/drive_c

# Under Wine, Python cannot start on a stream that is a plain file.
in_wine() {
  : | wine "$@" 2>&1 | cat
}

if [[ ! -e $drive/venv/ready ]]; then
  rm -rf "$WINEPREFIX"
  wineboot --init
  winecfg -v win10
  micromamba create --quiet --yes --prefix "$drive/python" --platform win-64 --override-channels --channel conda-forge python=3.11 ucrt
  # Wine's own C library lacks functions that netCDF and NumPy call.
  wineserver --wait
  cp --remove-destination "$drive/python/ucrtbase.dll" "$drive/windows/system32"
  build-venv/bin/pip download --quiet --disable-pip-version-check --dest "$drive/wheels" --platform win_amd64 --python-version 3.11 \
    --only-binary :all: --constraint tools/requirements.txt dist/windows/*.whl colorama geopandas matplotlib tzdata
  in_wine 'C:\python\python.exe' -m venv 'C:\venv'
  in_wine 'C:\venv\Scripts\python.exe' -m pip install --quiet --no-compile --no-index --find-links 'C:\wheels' patchcensus geopandas matplotlib
  rm -r "$drive/wheels"
  touch "$drive/venv/ready"
fi
in_wine 'C:\venv\Scripts\python.exe' -m pip install --quiet --no-index --no-deps --force-reinstall dist/windows/*.whl
