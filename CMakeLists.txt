cmake_minimum_required(VERSION 3.22)
# After changing the version, run ./dev generate, which copies it into the other packages.
project(patchcensus VERSION 0.2.0 LANGUAGES CXX)

include(CTest)
include(GNUInstallDirs)
include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)

add_subdirectory(src)
add_subdirectory(bench)
if(PATCHCENSUS_FUZZ)
  add_subdirectory(tests/fuzz)
elseif(BUILD_TESTING)
  add_subdirectory(tests)
endif()

install(TARGETS patchcensus)
install(FILES CHANGELOG.md CITATION.cff LICENSE README.md TYPE DOC)
add_subdirectory(deploy)
