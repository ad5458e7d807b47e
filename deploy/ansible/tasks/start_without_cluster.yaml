# No peer can confirm that a node is down, and pid_command may be wrong. A running node locks its database, however.
- name: Look for the process, and for its lock
  ansible.builtin.shell: |
    inode=$(stat --format=%i {{ settings.data_directory | quote }}/pebble/LOCK) && locks=$(cat /proc/locks) || exit 0
    test -e "/proc/$({{ settings.pid_command }})/exe" || echo "$locks" | grep --quiet ":$inode " || echo stopped
  become: "{{ settings.become }}"
  register: lock_check
  changed_when: false
  ignore_unreachable: true

# The active format is unknown. A program that does not run it serves nothing, and changes no data.
- name: Start the nodes that have neither
  ansible.builtin.include_tasks: restart_node.yaml
  vars:
    awaits_readiness: false
  when: lock_check.stdout | default('') == 'stopped' and identity.cluster_id != ''

- name: Read the status again
  ansible.builtin.import_tasks: read_status.yaml
