# Everything comes from Debian's packages, which tools/packages.txt lists.
find_package(Boost 1.74 CONFIG REQUIRED)
# Boost.Geometry 1.74 includes a header that Boost itself has deprecated.
add_compile_definitions(BOOST_ALLOW_DEPRECATED_HEADERS)
find_package(CLI11 REQUIRED)
find_package(CURL REQUIRED)
find_package(fmt REQUIRED)
find_package(GDAL CONFIG REQUIRED)
set(GDAL_LIBRARY_NAME $<TARGET_SONAME_FILE_NAME:GDAL::GDAL>)
find_package(hwy REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
find_package(TBB REQUIRED)
find_package(Threads REQUIRED)
find_package(tl-expected REQUIRED)
find_package(ZLIB REQUIRED)

find_package(PkgConfig REQUIRED)
pkg_check_modules(seccomp REQUIRED IMPORTED_TARGET libseccomp)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

# Lets the program be built where there is no libnats, as on conda-forge. Off because such a program
# can use a cluster, but cannot be one of its nodes. See journal/other-platforms.md.
option(PATCHCENSUS_WITHOUT_NODES "Build without libnats" OFF)
if(NOT PATCHCENSUS_WITHOUT_NODES)
  find_library(NATS_LIBRARY nats REQUIRED)
endif()
