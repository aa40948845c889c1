#!/usr/bin/env bash
# Fills build-windows/root with a compiler for Windows and the libraries that the program needs there, for
# cmake/windows.cmake. It installs nothing. journal/windows.md says why each comes from where it does.
#
#     tools/unpack_windows_root.sh JOBS
set -euo pipefail
cd "$(dirname "$0")/.."
root=$PWD/build-windows/root
wheels=$PWD/deploy/wheel/windows.txt
jobs=$1

stamp=$(cat tools/unpack_windows_root.sh "$wheels" | sha256sum)
[[ -e $root/stamp && $(<"$root/stamp") == "$stamp" ]] && exit 0

unpack_wheels() {
  build-venv/bin/pip install --quiet --disable-pip-version-check --root-user-action=ignore --no-deps --no-compile \
    --python-version=3.11 --platform=win_amd64 --platform=manylinux2010_x86_64 \
    --target "$root/wheels" --requirement "$wheels"
}

# zig's own driver links. Its Clang compiles, so that ccache works and zig keeps no second copy of each object.
write_compiler() {
  local zig=$root/wheels/ziglang/zig flags tool
  chmod +x "$zig"
  touch sources/empty.cpp
  flags=$(ZIG_VERBOSE_CC=1 ZIG_GLOBAL_CACHE_DIR=cache "$zig" c++ -target x86_64-windows-gnu -O2 -c sources/empty.cpp -o sources/empty.o 2>&1 |
    grep -oE -- ' -D_[^ ]+| -isystem [^ ]+' | sed "s|-isystem wheels|-isystem $root/wheels|" | tr -d '\n')
  cat >bin/clang++ <<END
#!/usr/bin/env bash
[[ " \$* " =~ \ -[cE]\  ]] || ZIG_GLOBAL_CACHE_DIR=$root/cache exec "$zig" c++ -target x86_64-windows-gnu -s "\$@"
exec "$zig" clang --target=x86_64-w64-windows-gnu -nostdinc $flags -isystem $root/include "\$@"
END
  for tool in ar dlltool ranlib; do printf '#!/bin/sh\nexec "%s" %s "$@"\n' "$zig" $tool >bin/$tool; done
  chmod +x bin/*
}

# The headers are those of Linux's build, but for what depends on the size of a long.
copy_headers() {
  local own
  own=/usr/include/$(g++ -print-multiarch)
  ln -s /usr/include/{boost,CLI,fmt,hwy,nlohmann,oneapi,tbb,tl,xxhash.h,zconf.h,zlib.h,zstd.h,zstd_errors.h} \
    "$own"/{curl,tiff*.h} include
  cp -r /usr/include/{gdal,openssl} "$own/openssl" include
  sed -i -e 's/^#define SIZEOF_UNSIGNED_LONG 8/#define SIZEOF_UNSIGNED_LONG 4/' \
    -e 's/^#define VSI_STAT64_T stat64/#define VSI_STAT64_T _stat64/' include/gdal/cpl_config.h
}

# With lists of its own, so that the machine's apt stays as it is.
fetch_sources() {
  local apt=(apt-get -qq -o "Dir::Etc::SourceList=$root/sources/list" -o Dir::Etc::SourceParts=- -o APT::Sandbox::User=
    -o "Dir::State::Lists=$root/sources/lists" -o "Dir::Cache=$root/sources/cache")
  mkdir -p sources/{lists/partial,cache}
  # shellcheck disable=SC2016
  apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Label: Debian' | sort -u >sources/list
  "${apt[@]}" update
  (cd sources && "${apt[@]}" source highway onetbb >/dev/null)
}

# These have no library in rasterio's wheel that we could link, since C++ differs between compilers.
compile_libraries() {
  printf '#define XXH_STATIC_LINKING_ONLY\n#define XXH_IMPLEMENTATION\n#include <xxhash.h>\n' >sources/xxh3.cpp
  printf '%s\n' "$root"/sources/{xxh3.cpp,highway-*/hwy/{aligned_allocator,per_target,targets}.cc,onetbb-*/src/tbb/*.cpp} |
    (cd objects && xargs -d '\n' -P "$jobs" -n 1 ../bin/clang++ -c -std=c++17 -O2 -w -mrtm -mwaitpkg -I "$root"/sources/highway-*/ \
      -D__TBB_BUILD -D__TBB_DYNAMIC_LOAD_ENABLED=0 -D__TBB_NO_IMPLICIT_LINKAGE=1)
  bin/ar rcs lib/libcompiled.a objects/*.o
}

# A wheel renames its libraries, and has nothing to link them by.
write_import_libraries() {
  local name file
  for name in libcrypto libcurl zlib1 zstd; do
    file=$(echo wheels/rasterio.libs/"$name"-*.dll)
    { echo EXPORTS && objdump -p "$file" | sed -n '/Name Pointer\] Table/,/^$/s/^\s*\[.*\s\(\w*\)$/\1/p'; } >objects/$name.def
    bin/dlltool -m i386:x86-64 -d objects/$name.def -D "${file##*/}" -l lib/$name.a
  done
}

rm -rf "$root"
mkdir -p "$root"/{bin,include,lib,objects,sources}
unpack_wheels
cd "$root"
write_compiler
copy_headers
fetch_sources
compile_libraries
write_import_libraries
rm -r objects sources
echo "$stamp" >stamp
