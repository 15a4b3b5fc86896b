# CPack runs this on the staged files. Debian policy requires compressed manual pages.
file(GLOB_RECURSE man_pages ${CPACK_TEMPORARY_DIRECTORY}/*.[18])
execute_process(COMMAND gzip --best --no-name ${man_pages} COMMAND_ERROR_IS_FATAL ANY)
