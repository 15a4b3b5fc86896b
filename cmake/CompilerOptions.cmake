# Warnings, hardening and instrumentation for every target.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
add_compile_options(-fstack-protector-strong -ffunction-sections -fdata-sections)
# The resident memory of ventod is mostly code. -O3 enlarges it, and math calls that set errno load libm.
add_compile_options($<$<CONFIG:Release>:-O2> -fno-math-errno)
add_link_options(LINKER:--gc-sections LINKER:--as-needed LINKER:-z,relro,-z,now)

if(VENTO_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=address,undefined)
endif()

if(VENTO_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

if(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  # Clang 19 reports a deprecated call inside std::stable_sort of libstdc++ 12.
  add_compile_options(-Wno-deprecated-declarations)
  # The router builds. With -Os, Clang still inlines each function that is declared inline as it would with -O2.
  # See journal/router-toolchain.md.
  if(CMAKE_BUILD_TYPE STREQUAL MinSizeRel)
    add_compile_options(-fno-sized-deallocation -fnew-infallible "SHELL:-mllvm -inlinehint-threshold=50")
    # Exceptions work without run-time type information, which has the name of each lambda in a std::function.
    add_compile_options(-fno-rtti)
    add_link_options(LINKER:-mllvm,-inlinehint-threshold=50)
  endif()
endif()
