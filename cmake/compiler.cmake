set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers -g1)
set(PATCHCENSUS_LAST_FLAGS "" CACHE STRING "Flags that overrule those, such as -Wno-error;-g0")
add_compile_options(${PATCHCENSUS_LAST_FLAGS})

# A fused multiply-add rounds once where two operations round twice. Left to the compiler, the
# last bit of a metric would depend on which processor computed it.
add_compile_options(-ffp-contract=off)

if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 raises these inside std::string and std::optional, where nothing is wrong.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
  # ThreadSanitizer cannot see the fences in Asio, which its locks make redundant.
  add_compile_options(-Wno-tsan)
endif()

# Finds bad memory accesses, undefined behaviour, leaks and races. Off because the program gets
# slower, by how much was not measured. The presets asan, tsan and fuzz turn it on for tests. See
# journal/simulation.md.
set(PATCHCENSUS_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")
if(PATCHCENSUS_SANITIZE)
  add_compile_options(-fsanitize=${PATCHCENSUS_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${PATCHCENSUS_SANITIZE})
endif()

# mold links the program in a fraction of a second, where the default linker takes seven.
find_program(MOLD ld.mold)
if(MOLD AND NOT CMAKE_CROSSCOMPILING)
  add_link_options(-fuse-ld=mold)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR}
                                  CCACHE_NOHASHDIR=1 ${CCACHE})
endif()
