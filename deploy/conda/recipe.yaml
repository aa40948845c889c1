# The program for conda-forge's libraries, built by `./dev conda`. conda-forge has no libnats, so this
# build runs on one machine and uses a cluster, but cannot be one of its nodes.
context:
  # This GDAL has a hidden copy of libtiff, and we give its handles to the separate libtiff. Unless
  # the two are of one version, the program crashes. Raise these together, and run `./dev conda`.
  gdal: "3.13.3"
  libtiff: "4.7.2"

package:
  name: patchcensus
  version: "0.4.1"

source:
  path: ../..

build:
  number: 0
  skip: not linux
  script:
    - export CCACHE_DIR="${{ env.get("CCACHE_DIR", default="$SRC_DIR/.ccache") }}"
    - >-
      cmake -S . -B build -G Ninja $CMAKE_ARGS -DCMAKE_BUILD_TYPE=Release -DBUILD_TESTING=OFF
      -DPATCHCENSUS_WITHOUT_NODES=ON "-DPATCHCENSUS_LAST_FLAGS=-Wno-error;-g0"
    - ninja -C build -j "$CPU_COUNT" -k 0 patchcensus
    - install -D build/patchcensus "$PREFIX/bin/patchcensus"

requirements:
  build:
    - ${{ compiler("cxx") }}
    - sysroot_${{ target_platform }} 2.34.*
    - ccache
    - cmake
    - python
    - ninja
    - pkg-config
  host:
    - cli11
    - cpp-expected
    - fmt >=12
    - libboost-devel
    - libcurl
    - libgdal-core ==${{ gdal }}
    - libhwy
    - libseccomp
    - libtiff ==${{ libtiff }}
    - nlohmann_json
    - openssl
    - spdlog >=1.16 # Older ones do not say that they need an older fmt.
    - tbb-devel
    - xxhash
    - zlib
    - zstd
  run:
    - libgdal-core ==${{ gdal }}
    - libtiff ==${{ libtiff }}
  ignore_run_exports:
    by_name: [libboost] # Only its headers are used.

tests:
  - script:
      - patchcensus synth land.tif --size 900x700
      - patchcensus run land.tif --grid 300 --patches patches.csv
      - zip land.zip land.tif
      - patchcensus verify /vsizip/land.zip/land.tif
    requirements:
      run: [zip]

about:
  summary: Exact landscape metrics of land-cover maps of any size
  license: MIT
  license_file: LICENSE
