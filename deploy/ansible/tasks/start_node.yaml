# A node with a missing or unused data directory has no ID until its start. A serving node looks the same if both
# data_directory and pid_command are wrong.
- name: Require an unreachable node for each host without an identity
  vars:
    identities: "{{ ansible_play_hosts_all | map('extract', hostvars) | selectattr('identity', 'defined') | map(attribute='identity') | list }}"
    known_ids: "{{ identities | selectattr('cluster_id') | map(attribute='node_id') | list }}"
  ansible.builtin.assert:
    that: identities | rejectattr('cluster_id') | list | length <= cluster.unreachable_ids | difference(known_ids) | length
    fail_msg: More hosts have no process and no used data directory than nodes are unreachable. Check shiftkv_data_directory and shiftkv_pid_command.
    quiet: true
  when: identity.cluster_id == ''

- name: Check the format
  ansible.builtin.import_tasks: check_format.yaml

- name: Start the node
  ansible.builtin.include_tasks: restart_node.yaml
  vars:
    awaits_readiness: false

- name: Read the new identity
  when: identity.cluster_id == ''
  block:
    - name: Wait until the node has written its identity
      ansible.builtin.command: head --lines=1 {{ settings.data_directory | quote }}/IDENTITY
      become: "{{ settings.become }}"
      register: identity_line
      until: cluster.id in identity_line.stdout
      retries: "{{ settings.ready_attempts }}"
      delay: 1
      changed_when: false

    - name: Keep it
      ansible.builtin.set_fact:
        identity: "{{ identity_line.stdout | from_json }}"
